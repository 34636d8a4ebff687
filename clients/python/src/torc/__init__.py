"""Transactions of torc as functions. docs/use/functions.md in torc's repository is the manual."""

from ._database import Database, transactional
from ._errors import Error, OutcomeUnknown, Refused
from ._keys import prefix
from ._transaction import Numbered, Transaction

__all__ = ["Database", "Error", "Numbered", "OutcomeUnknown", "Refused", "Transaction", "prefix", "transactional"]
