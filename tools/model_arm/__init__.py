"""A model of one search on Cortex-A55 cores."""
