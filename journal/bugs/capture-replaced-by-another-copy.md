# `get` mixed the captures of two copies of a tablet

**How it showed.** A spare with the same token shared a key that the first tablet had shared. The first then gave the spare's payload with its own vector, and
took an add of its old content for a retry. An independent tester of the core found it.

**Cause.** A shared capture made no receipt for the record that it replaced.

**Fix.** It makes one if the region has the id. The receipt comes before the one that covers the new capture, so it ends only the old. Released tablets understand it.

**Test.** `a_capture_ends_when_another_copy_of_its_tablet_shares_its_key`, and the publisher's model.

**Cost.** A publish looks the shared ids up once more, in blocks that it reads anyway. A capture that was replaced before the upgrade stays mixed until its original expires.
