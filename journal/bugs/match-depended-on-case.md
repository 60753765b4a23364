# What `match` found depended on a payload's case

## How it showed

`ARR-7614` matched `ARR 7614` but not `arr 7614`. `AB12-CD34` missed `AB-12-CD-34-EF-56`, `7699` missed `٧٦٩٩`, and `15` matched `1.5 kV`.

## Cause

A code matched only if the splitter had guessed that run of the payload's pieces to be a code, and across a space it went by capitals. Digits weren't folded, and a decimal point was dropped.

## Fix

`match` also takes a code's pieces side by side. The index gives the rows that have all the pieces, and their payloads decide. Digits fold to ASCII's, and a decimal point stays in the term.

Ranking still needs a term for `ARR 7613`, since it counts a code's records exactly, and reading payloads for that has no bound. These are the terms that each rule
adds to 100,000 English sentences with 1.6M words, counted by a script that approximates the splitter.

| A word is joined to the next number if it is | Terms | Distinct | |
| --- | --- | --- | --- |
| short and in capitals | 443 | 364 | depends on case |
| any word | 11,236 | 6,697 | |
| of up to six letters | 8,747 | 4,797 | ranks `in 1987` as a code |
| of up to six letters, and no stop word | 5,058 | 3,139 | chosen |
| the same, but of up to three before a short number | 3,221 | 1,916 | loses `PUMP 12` |

## Cost

A rare phrase such as `last 5` now ranks as a code. A `match` of a code whose pieces are all common, such as a date, reads the payloads that have them in another order. That wasn't timed.

## Test

`match_finds_a_code_that_a_payload_has_in_small_letters_with_a_space` and the tests after it, in the index's storage tests.
