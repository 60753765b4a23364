# One install for the package and the command

**Problem.** `pip install .` gave only the Python module. Starting a cloud or importing a file took a second install, with cargo.

| Option | Verdict |
| --- | --- |
| maturin, with the command linked into the module and a Python entry point | Not built. `demo`, `cluster` and `fleet` start their own executable, which would be Python. Python installs its own handler for Ctrl-C, and its heap would count in the tablet's measured memory. Every app would load the cloud, Parquet and the command's allocator. |
| maturin, with a second package for the command | Not built. `pip install .` would have to find that package in a registry. |
| setuptools-rust, with a binary beside the module | Chosen. pip installs the native program that cargo builds, so none of the above arises. |

**Costs.** On Linux, installing the module now builds the whole command too, which needs Rust 1.95 where the module needs 1.94.
`MANIFEST.in` must list the source distribution's files, which maturin worked out by itself.

The first version was in `pyproject.toml` alone, and worked on Linux. But the command uses Unix's calls, so every install on Windows would
have failed. `setup.py` leaves the command out off Linux, and takes the version from cargo.
