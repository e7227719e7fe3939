"""A black-box test of qgate that shares no code with it. See README.md."""

# Importing a module enters its checks.
from . import checks, passages, service

__all__ = ["checks", "passages", "service"]
