"""The parts of the package's build that pyproject.toml can't state."""

import os
import sys

from setuptools import setup
from setuptools_rust import RustBin, RustExtension, Strip

options = {"cargo_manifest_args": ["--locked"], "strip": Strip.All}
module = RustExtension("cellsync._native", "bindings/python/Cargo.toml", **options)
command = RustBin("cellsync", "crates/cli/Cargo.toml", **options)
crates = module.metadata("--no-deps", quiet=True)["packages"]
# The command is for Linux alone, and takes most of the build's time. A tablet doesn't need it.
has_command = sys.platform == "linux" and not os.environ.get("CELLSYNC_NO_COMMAND")

setup(
    version=next(crate["version"] for crate in crates if crate["name"] == "cellsync-python"),
    rust_extensions=[module, command] if has_command else [module],
    # One wheel serves every Python from 3.10 on.
    options={"bdist_wheel": {"py_limited_api": "cp310"}},
)
