# A test of the manual skipped a step, and failed under load

**How it showed.** CI failed once, as a revoked tablet was let in after "Putting the lost objects back". The script had passed in every earlier run.

**Cause.** The script put objects back while a node ran. Within seconds that node moves the waiting revocation from `revocations/` into the log, which the procedure then abandons. The manual's last step covers that, but the script passed over it, and usually stopped the node in time. A pause of two seconds made it fail in each run. The manual also said "gone" of a folder that stays, empty.

**Fix.** The script plays the procedure twice. With the node stopped, the folder must have the revocation and the last step is not taken. With the node running, it waits for the move and takes the step. The manual says "empty or gone". The product is unchanged.

**Test.** `tests/faults/repairs/manuals_procedures_hold_while_tablets_work.py`.
