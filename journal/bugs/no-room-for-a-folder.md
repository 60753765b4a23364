# A new region on a full disk kept a tablet from opening

## How it showed

A tablet heard of a reassignment while its disk was full. From then on its open failed.

## Cause

The identity named the new region, and opening a region made three folders. The simulated disk asked no room for a
folder.

## Fix

A folder for which there is no room reads as empty, and is made with its first file. That covers new regions, wipes and
lost indexes alike. The simulated disk can now refuse new names.

## Test

`tablets::room` in the field tests.

## Cost

None.
