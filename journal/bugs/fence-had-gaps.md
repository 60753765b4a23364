# A late upload got past the fence

**How it showed.** An upload from before a restart replaced, revived or deleted a later capture of its key. An independent tester of
[the fence](late-upload-doubled.md) found three ways: the log's only segment was missing, the upload was an earlier release's, or a restore came between.

**Cause.** With no readable write before them, the absent ones lay under the confirmed number, where the tablet didn't look for a reason to fence. An upload
with no generation always passed. And a restore didn't carry generations over.

**Fix.** Any unconfirmed absent write raises the fence. Once it is raised, an upload with no generation gets 409, until a question for the marks with none shows
that an earlier release is really running. `restore --lost-store` raises the lost store's generations.

**Test.** `a_late_upload_replaces_no_later_capture_though_the_only_segment_was_missing`, `a_late_upload_is_fenced_off_after_a_restore_too` and
`no_frames_of_a_lower_generation_are_logged_by_any_node_or_route`.

**What lost.** Refusing an earlier release for good would shut out a tablet that is imaged with it again. A store before format 3 still has no fence, since its older
nodes would log the upload anyway. Nor has one that has gone back, until the restore or the tablet's next raise.

**Cost.** One commit for each open while unconfirmed writes are absent.
