"""Tools that measure cellsync and make its test data."""
