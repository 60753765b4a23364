# Over TLS, a link that was often cut carried nothing

**How it showed.** With a round trip of 1.2 s and a cut every 4.2 s, one capture never went up. At 64 kbps with a cut every 4 s, a download gained no ground. Plain HTTP managed both.

**Causes.** After each cut the tablet first asked for the marks, and with two handshakes that used up the stretch. And the node sent TLS records of 16 KB, each worth nothing until it is whole.

**Fix.** Once the marks show that nothing of a request arrived, the first request after the next cut carries writes. If that is cut too, the tablet asks again,
so it never sends the same frames for ever. Always sending writes first would waste a request after each ordinary cut. Both sides now send records of at most 4 KB.

**Tests.** `captures_arrive_though_only_one_exchange_fits_between_two_cuts`, and `a_reply_that_is_cut_after_a_few_kilobytes_is_not_all_lost` for the node's records.

**Cost.** Records take 0.5% of a long transfer where they took 0.1%, by their 22 bytes each.
