"""How a call can fail."""

from __future__ import annotations


class Error(Exception):
    """A call that did not succeed. Unless it is an OutcomeUnknown, nothing has changed.

    Its code is the controller's, such as "not_found", or "unavailable" if none answered.
    """

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message

    @property
    def temporary(self) -> bool:
        """Whether the same call may succeed later."""
        return self.code in ("unavailable", "resource_exhausted")


class OutcomeUnknown(Error):
    """A change that may have been made, or may yet be.

    If the call had an idempotency_key, repeating it with that key makes the change only once.
    """

    idempotency_key: str | None = None

    def __str__(self) -> str:
        return "outcome unknown: " + self.message
