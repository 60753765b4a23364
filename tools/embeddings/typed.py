"""Queries of the kinds that a technician types, made from templates and a word list.

Their neighbours are far away and scattered over the index, unlike those of a held-out passage.
"""

from __future__ import annotations

import string
from collections.abc import Callable
from functools import cache
from random import Random

from .work import package_file


def phrases(text: str) -> list[str]:
    return [phrase.strip() for phrase in text.split(",")]


FAULTS = phrases(
    """corrosion, oil leak, cracked housing, loose bolt, burn mark, bird nest, water ingress,
    rust, arcing, missing label, overheating, frayed cable, humming noise, graffiti, rot,
    broken seal, low pressure, ice damage, vibration, worn contact, flashover, termite damage"""
)
ASSETS = phrases(
    """recloser, transformer, insulator, pole, breaker, capacitor bank, fuse cutout, meter,
    surge arrester, crossarm, guy wire, switchgear, bushing, relay cabinet, busbar, valve,
    battery rack, ground rod, voltage regulator, junction box, disconnect switch, pump"""
)
PLACES = phrases(
    """near the north fence, behind the control room, at the river crossing, by the east gate,
    next to the access road, under the bridge, on the south feeder, in the lower yard,
    opposite the school, at the top of the hill, inside the vault, beside the railway"""
)
ACTIONS = phrases(
    "replace, isolate, reset, test, clean, tighten, inspect, ground, calibrate, drain, label"
)
QUESTIONS = phrases(
    """how do I {action} a {asset}?, what causes {fault} on a {asset}?,
    is it safe to {action} the {asset} with {fault}?, how often should we {action} the {asset}?,
    which tools do I need to {action} a {asset} {place}?, who reported {fault} {place}?,
    why does the {asset} still show {fault} after we {action} it?"""
)
ASIDES = phrases(
    """got here late because of traffic, it was raining most of the morning,
    the owner's dog would not stop barking, I think the last crew saw this too,
    not sure if it matters, the gate code has changed again, we had no ladder on the truck,
    took a few photos but the light was bad, will come back on Thursday if there is time,
    called dispatch and nobody answered, the map has it in the wrong place"""
)
# For each language: a template, then faults, assets and places.
LANGUAGES = [
    (
        "{} en el {} {} {}",
        "corrosión, fuga de aceite, grieta, tornillo suelto, sobrecalentamiento, ruido",
        "transformador, aislador, poste, interruptor, contador, fusible",
        "junto a la valla norte, detrás de la escuela, cerca del río, bajo el puente",
    ),
    (
        "{} am {} {} {}",
        "Rost, Ölverlust, Riss, lockere Schraube, Überhitzung, Brandspur",
        "Transformator, Isolator, Mast, Leistungsschalter, Zähler, Schaltschrank",
        "am Nordzaun, hinter der Schule, neben der Zufahrt, unter der Brücke",
    ),
    (
        "{} sur le {} {} {}",
        "corrosion, fuite d'huile, fissure, boulon desserré, surchauffe, nid d'oiseau",
        "transformateur, poteau, disjoncteur, compteur, parafoudre, sectionneur",
        "près de la clôture nord, derrière l'école, au bord de la rivière, sous le pont",
    ),
    (
        "{}: {} {} {}",
        "коррозия, утечка масла, трещина, перегрев, шум, обрыв провода",
        "трансформатор, изолятор, столб, выключатель, счётчик, предохранитель",
        "возле северного забора, за школой, около реки, под мостом",
    ),
]


@cache
def dictionary() -> list[str]:
    words = package_file("wamerican", "american-english").decode().split()
    return [word for word in words if word.isalpha()]


def word(rng: Random) -> str:
    return rng.choice(dictionary())


def word_start(rng: Random) -> str:
    """The first few letters of a word, as a search that follows each key sees them."""
    return word(rng)[: rng.randint(2, 4)].lower()


def three_words(rng: Random) -> str:
    return " ".join(word(rng) for _ in range(3))


def fault_note(rng: Random) -> str:
    return f"{rng.choice(FAULTS)} on {rng.choice(ASSETS)} {rng.randint(1, 99)} {rng.choice(PLACES)}"


def question(rng: Random) -> str:
    return rng.choice(QUESTIONS).format(
        action=rng.choice(ACTIONS),
        asset=rng.choice(ASSETS),
        fault=rng.choice(FAULTS),
        place=rng.choice(PLACES),
    )


def part_number(rng: Random) -> str:
    pattern = rng.choice(["AA-9999", "AAA9-99A", "P/N 99999-999", "error A999", "S/N 9A99AA9999"])
    prefix, _, code = pattern.rpartition(" ")
    choices = {"A": string.ascii_uppercase, "9": string.digits}
    return f"{prefix} {''.join(rng.choice(choices.get(mark, mark)) for mark in code)}".strip()


def misspelt_note(rng: Random) -> str:
    """A fault note with a letter dropped, doubled or swapped in most of its longer words."""

    def misspell(text: str) -> str:
        if len(text) < 4 or rng.random() < 0.3:
            return text
        at = rng.randrange(1, len(text) - 1)
        first, second = text[at], text[at + 1]
        slip = rng.choice([second, first + first + second, second + first])
        return text[:at] + slip + text[at + 2 :]

    return " ".join(map(misspell, fault_note(rng).split()))


def other_language(rng: Random) -> str:
    template, faults, assets, places = rng.choice(LANGUAGES)
    fault, asset, place = (rng.choice(phrases(part)) for part in (faults, assets, places))
    return template.format(fault, asset, rng.randint(1, 99), place)


def two_topics(rng: Random) -> str:
    return f"{rng.choice(ASSETS)} {rng.choice(FAULTS)} and also {word(rng)} {word(rng)}"


def rambling_note(rng: Random) -> str:
    task = f"need to {rng.choice(ACTIONS)} the {rng.choice(ASSETS)}"
    clauses = [fault_note(rng), task, *rng.sample(ASIDES, 4)]
    rng.shuffle(clauses)
    return ", ".join(clauses)


KINDS: dict[str, Callable[[Random], str]] = {
    "word": word,
    "word-start": word_start,
    "three-words": three_words,
    "fault-note": fault_note,
    "question": question,
    "part-number": part_number,
    "misspelt-note": misspelt_note,
    "other-language": other_language,
    "two-topics": two_topics,
    "rambling-note": rambling_note,
}


def distinct_queries(make: Callable[[Random], str], count: int, rng: Random) -> list[str]:
    queries: dict[str, None] = {}
    while len(queries) < count:
        queries[make(rng)] = None
    return list(queries)
