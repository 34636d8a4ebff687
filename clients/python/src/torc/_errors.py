"""Why a call has failed, and so whether it may have changed anything."""

# gRPC's codes.
INVALID_ARGUMENT, RESOURCE_EXHAUSTED, FAILED_PRECONDITION, ABORTED, OUT_OF_RANGE, UNAVAILABLE = 3, 8, 9, 10, 11, 14


class Error(Exception):
    """One of the two below."""


class Refused(Error):
    """Nothing was changed. `code` is gRPC's, if a node has given one that repeating would not change."""

    def __init__(self, message: str, code: int | None = None) -> None:
        super().__init__(message)
        self.code = code


class OutcomeUnknown(Error):
    """The commit may have happened, or may still. It happens at most once, and wholly."""


class Failure(Exception):
    """Of one attempt. It has a code if a node has answered."""

    def __init__(self, message: str, code: int | None = None, *, was_sent: bool = True) -> None:
        super().__init__(message)
        self.code = code
        is_open = code is None or (code == UNAVAILABLE and "nothing was changed" not in message)
        self.may_have_run = was_sent and is_open
        is_overloaded = code == RESOURCE_EXHAUSTED and "too many requests" in message
        self.may_pass = code in (None, UNAVAILABLE, ABORTED) or is_overloaded
