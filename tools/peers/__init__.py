"""Times cellsync beside Faiss, ScaNN and USearch. Run `python -m tools.peers --help`."""
