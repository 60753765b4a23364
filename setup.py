"""The parts of the package's build that pyproject.toml can't state."""

import sys

from setuptools import setup
from setuptools_rust import RustBin, RustExtension, Strip

options = {"cargo_manifest_args": ["--locked"], "strip": Strip.All}
module = RustExtension("cellsync._native", "bindings/python/Cargo.toml", **options)
command = RustBin("cellsync", "crates/cli/Cargo.toml", **options)
crates = module.metadata("--no-deps", quiet=True)["packages"]

setup(
    version=next(crate["version"] for crate in crates if crate["name"] == "cellsync-python"),
    # The command is for Linux alone, and must not keep the module from installing elsewhere.
    rust_extensions=[module, command] if sys.platform == "linux" else [module],
    # One wheel serves every Python from 3.10 on.
    options={"bdist_wheel": {"py_limited_api": "cp310"}},
)
