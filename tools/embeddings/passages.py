"""Cuts English passages out of Debian's dictionaries and manuals."""

from __future__ import annotations

import gzip
import html
import json
import re
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

from .work import log, unpack_package

MIN_WORDS, MAX_WORDS = 8, 40
# Debian 12 names. A package that the release lacks is skipped with a warning.
PACKAGES = """
    dict-gcide wordnet-base dict-foldoc dict-jargon dict-devil fortunes
    linux-doc-6.1 manpages manpages-dev python3.11-doc postgresql-doc-15 perl-doc
    libreoffice-help-en-us gimp-help-en kicad-doc-en grass-doc
    openjdk-17-doc erlang-doc racket-doc ghc-doc rust-doc libboost1.81-doc
    qtbase5-doc-html wx3.2-doc llvm-19-doc sqlite3-doc db5.3-doc derby-doc git-doc
    python-django-doc python-scipy-doc python-pandas-doc python-sklearn-doc
    python-astropy-doc python-statsmodels-doc python-sympy-doc python-sqlalchemy-doc
    r-doc-html octave-doc maxima-doc gap-doc sagemath-doc singular-doc casacore-doc
    ada-reference-manual-2020 lazarus-doc-2.2 csound-doc ns3-doc dpdk-doc twisted-doc
    petsc3.18-doc libgtk-4-doc libstdc++-12-doc efl-doc python3-botocore
""".split()  # noqa: SIM905

HTML_SKIPPED = re.compile(r"<(script|style|pre|head|nav)\b.*?</\1>", re.DOTALL | re.IGNORECASE)
HTML_BLOCK = re.compile(r"</?(?:p|div|li|td|th|tr|dd|dt|h\d|section)\b[^>]*>", re.IGNORECASE)
HTML_TAG = re.compile(r"<[^>]*>")
ROFF_MARKUP = re.compile(r"^\.\\\".*$|^\.[A-Z]{1,2} |\\f[A-Z]|\\[&%]|\\(?=-)", re.MULTILINE)
ROFF_BREAK = re.compile(r"^\.(?:PP|TP|IP|SH|SS|P)\b.*$", re.MULTILINE)
DICT_MARKUP = re.compile(r"\\[^\\\n]*\\|\[[^\]]*\]|[{}]")
POD_MARKUP = re.compile(r"\b[BCFILS]<([^<>]*)>")
JSON_DOCUMENTATION = re.compile(r'"documentation":\s*("(?:[^"\\]|\\.)*")')
SENTENCE_END = re.compile(r"(?<=[.!?;])\s+")
PLAIN_WORD = re.compile(r"[(\"']?[A-Za-z][a-z'-]*[)\"'.,;:!?]*")
NON_LETTERS = re.compile(r"[^a-z]+")
COMMON_WORDS = frozenset(
    "the of and to or is for with that by an be are as it this from on which in".split()  # noqa: SIM905
)


def html_to_text(markup: str) -> str:
    blocks = HTML_BLOCK.sub("\n\n", HTML_SKIPPED.sub("\n\n", markup))
    return html.unescape(HTML_TAG.sub("", blocks))


def prose_of(path: Path) -> str:
    """A file's prose, with blank lines between paragraphs; empty for other files."""

    def read() -> str:
        data = path.read_bytes()
        if path.suffix in (".gz", ".dz"):
            data = gzip.decompress(data)
        return data.decode("utf-8", "ignore")

    name = path.name.removesuffix(".gz")
    if name.endswith((".html", ".htm")):
        return "" if {"src", "_modules"} & set(path.parts) else html_to_text(read())
    if name.endswith(".dict.dz"):
        return DICT_MARKUP.sub("", read())
    if name in ("data.noun", "data.verb", "data.adj", "data.adv"):  # WordNet glosses
        return "\n\n".join(line.partition(" | ")[2] for line in read().splitlines())
    if name.endswith(".pod"):
        return POD_MARKUP.sub(r"\1", read())
    if name == "service-2.json":  # cloud API reference
        return html_to_text("\n\n".join(map(json.loads, JSON_DOCUMENTATION.findall(read()))))
    if path.parent.parent.name == "man":
        return ROFF_MARKUP.sub("", ROFF_BREAK.sub("\n", read()))
    if path.parent.name == "fortunes" and not path.suffix:
        return read().replace("\n%\n", "\n\n")
    return ""


def cut_passages(text: str) -> Iterator[str]:
    """Yield English sentences, short ones joined and long ones cut. None overlap."""
    for paragraph in re.split(r"\n\s*\n", text):
        pending: list[str] = []
        for sentence in SENTENCE_END.split(paragraph):
            pending += sentence.split()
            while len(pending) >= MIN_WORDS:
                words, pending = pending[:MAX_WORDS], pending[MAX_WORDS:]
                plain = sum(PLAIN_WORD.fullmatch(word) is not None for word in words)
                if plain >= 0.7 * len(words) and not COMMON_WORDS.isdisjoint(words):
                    yield " ".join(words)


def distinct(passages: Iterable[str]) -> list[str]:
    """Drop passages that differ from an earlier one only in case, digits or punctuation."""
    first: dict[str, str] = {}
    for passage in passages:
        first.setdefault(NON_LETTERS.sub("", passage.lower()), passage)
    return list(first.values())


def package_passages(cache_dir: Path, name: str) -> list[str]:
    cached = cache_dir / f"{name}.txt"
    if cached.exists():
        return cached.read_text("utf-8").splitlines()
    with tempfile.TemporaryDirectory(dir=cache_dir) as folder:
        root = unpack_package(name, Path(folder))
        if root is None:
            return []
        files = (p for p in sorted(root.rglob("*")) if p.is_file() and not p.is_symlink())
        passages = distinct(passage for p in files for passage in cut_passages(prose_of(p)))
        staged = Path(folder) / "passages.txt"
        staged.write_text("\n".join(passages), "utf-8")
        staged.replace(cached)
    log(f"{name}: {len(passages)} passages")
    return passages
