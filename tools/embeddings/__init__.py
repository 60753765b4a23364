"""Builds sets of real embeddings, with queries and their exact nearest neighbours."""
