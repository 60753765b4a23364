# The changelog omitted breaks of strict clients

**Found by** an independent test of programs that follow the manual of 0.3.0.

**How it showed.** The audit and a restore's answer had new fields, which 0.3.0's OpenAPI file forbids. Two of the Rust client's fields had changed their type. The changelog named neither, and the page on compatibility left 0.3.0 out.

**Cause.** Each change was made for a bug, and nobody compared the interfaces afterwards.

**Fix.** The changelog has each break with its step, and that page has a column for 0.3.0.

**Test.** None, as only prose changed. The tester's script looked for the step in the changelog, and now passes.
