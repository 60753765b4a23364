# Payloads that differed in a long number counted as the same

## How it showed

A second add under one key, whose payload differed in the last digits of a 20-digit number, succeeded and saved nothing.

## Cause

Payloads were compared as parsed values, whose large numbers are floats.

## Fix

They are compared piece by piece as text, and numbers must have the same significant digits too. No payload now differs
from `null`.

## Test

`keys::payloads_are_the_same_only_if_every_digit_is` in the device's tests.

## Cost

None.

## What failed

The first fix compared only the digits, so `1e-400` and `1e-401`, which are both the float 0, were the same. The power
of ten now counts too.
