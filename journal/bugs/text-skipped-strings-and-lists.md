# `text` found nothing in a payload that is a string or a list

**How it showed.** An independent test of queries: 28 of 28 such searches missed, on a tablet and in the cloud.

**Cause.** The word index took its strings from the walk over fields, and only an object has fields.

**Fix.** That walk gives any other payload as one item with no path.

**Test.** `text_is_found_in_a_payload_that_is_a_string_or_a_list`.

**Cost.** The index of fields and words has layout 9, so a tablet indexes its payloads again, with no download.
