# A thin shell's probes missed its crowd

## How it showed

An independent tester of recall found that commit 3da7d35 gave a shell of 384 or more dimensions two bits fewer than before. Means of 500 fell from 0.97 to 0.88. No release had this.

## Cause

I had made each probe a mean of 16 records, for [shifted text](means-in-a-thin-shell.md), and used that for thin shells too. In many dimensions those 16 are the probe's own best hits, so the crowd was never measured.
My trials had clustered shells, which hid it.

## Fix

A thin shell's probes are single records again, drawn near to the centre. Means of 500 get 0.988 or more.

The check also took a loss for the data's own as soon as one bit failed to cut it. Probes often share their hits, so that can be chance, as an existing test of the check showed. It now tries a second bit.

## Test

`probes_of_a_thin_shell_lose_as_much_as_its_means_do` failed before.

## Cost

A region whose loss no bit can mend gets two more in vain, where it got one.
