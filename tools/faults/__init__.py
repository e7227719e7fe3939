"""Faults on real processes, one to a case. See README.md."""
