"""In Chinese, Japanese, Korean and Thai, `match` passes strings that don't have the word.

It asks only that each pair of the word's neighbouring characters is somewhere in the string. So
"high current" passes "high voltage, low current", and "main transformer" passes a note about the
auxiliary one. Counts are too high, and `$not` drops records that it should keep.

Right: a string passes only if it has the word's characters side by side. With CONTROL=1 the other
strings lack one of the pairs.
"""

import os

from bucket import staged, vectors

CONTROL = os.environ.get("CONTROL") == "1"
CASES = [  # the word, a string that has it, one that has only its pairs, and one that lacks a pair
    ("高电流", "出现高电流", "高电压，低电流", "高电压"),
    ("主变压器", "主变压器漏油", "主变正常，站用变压器漏油", "站用变压器漏油"),
    ("東京都", "東京都の変電所", "東京と京都の変電所", "京都の変電所"),
    ("コンセント", "コンセントを交換", "エアコンセンサーのポイント", "エアコンのポイント"),
    ("과전류", "과전류 발생", "과전압 및 누설전류", "과전압 발생"),
    ("สาย", "สายขาด", "เสาเสียหาย", "เสาล้ม"),
]


def main(rig, _bucket):
    node, points = rig.node(), iter(vectors(2 * len(CASES)))
    notes = [note for _, has, pairs, lacks in CASES for note in (has, lacks if CONTROL else pairs)]
    node.change(
        "r",
        upsert=[{"id": note, "vector": next(points), "payload": {"note": note}} for note in notes],
    )
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    wrong = []
    for word, *_ in CASES:
        test, expected = {"note": {"match": word}}, {note for note in notes if word in note}
        search = {"vector": vectors(1)[0], "k": 100, "filter": test}
        answers = (
            tablet.call("POST", "/v1/search", search),
            node.call("POST", "/v1/regions/r/search", search),
        )
        found = [{hit["id"] for hit in answer["hits"]} for answer in answers]
        others = tablet.call("POST", "/v1/count", {"filter": {"$not": test}})["count"]
        if found != [expected] * 2 or others != len(notes) - len(expected):
            wrong.append(f"{word} passes {sorted(found[0] - expected)}")
    print(f"{len(wrong)} of {len(CASES)} words pass a string that lacks them: {'; '.join(wrong)}")
    return bool(wrong)


staged(main)
