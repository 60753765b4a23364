# An object that was cut short passed for an outage

**How it showed.** `restore --accept-loss` never ended, `verify` gave up, and one region's cut upload stopped the erasure of every region's. A flipped bit in the same object did none of that.

**Cause.** A read of a range that starts past an object's end is an error in each kind of store: 416 in S3. The store layer passed it on like any other failure, and callers wait those out.

**Fix.** After a ranged read fails, the store layer asks for the object's size. If the range starts past the end, the read gives no bytes, which fail the caller's checksum.
The library's errors for this are private types, so the other way was to match their English.

**Test.** `a_range_past_the_end_of_a_cut_object_is_empty_and_no_outage`.
