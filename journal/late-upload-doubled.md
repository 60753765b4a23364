# A capture arrived twice if the cloud logged its upload late

## How it showed

An upload was held up on its way, and its writes became unreadable. The cloud said that it lacked them, so the tablet
stepped over them. Then the upload arrived, and the tablet later logged them again under new names.

## Cause

No answer of the cloud rules out a request that is still under way.

## Fix

The tablet keeps the writes that it has sent in memory until they are confirmed. If the disk stops giving one, it is sent
from there under its own name, which the cloud takes only once.

## What lost

The first fix asked the cloud before it stepped over such a write, which only narrowed the window. A restart still
loses the copies. Holding all uploads for some minutes after an open would cover most of that, but lets one bad sector
stall every other capture. Only a message that fences a stream would close it.

## Test

`an_upload_that_is_logged_late_doubles_no_write_that_has_become_unreadable` in the field tests. Its twin with a restart is
expected to fail.

## Cost

The heap holds the writes of up to two requests once more. That was not measured.
