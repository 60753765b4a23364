# A change of working directory took a device from its folder

## How it showed

An app opened `tablet` by a relative path and changed directory. Its 200 unsent captures were given up.

## Cause

The log opens its segments by path for each read, and the path was kept as given. [A failed read was
final](passing-read-errors.md).

## Fix

An open makes the path absolute. A log whose whole folder is away fails the read, and blames no write.

## Test

`process::a_device_keeps_its_folder_when_the_working_directory_changes` in the device's tests.

## Cost

None.
