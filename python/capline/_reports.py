"""What the program prints with --json."""

from typing import Any


class Report(dict[str, Any]):
    """A command's JSON, whole."""


class Status(Report):
    """What `capline status --json` prints."""

    @property
    def state(self) -> str:
        """One of "running", "held", "finished" and "cancelled"."""
        return str(self["state"])

    @property
    def reason(self) -> str:
        """Why the job is not moving, or ""."""
        return str(self.get("reason", ""))


class Audit(Report):
    """What `capline audit --json` prints."""

    @property
    def verdict(self) -> str:
        return str(self["verdict"])

    @property
    def verified(self) -> bool:
        """False also for the verdict "qualified", which raises nothing unless an owner read too much."""
        return self.verdict == "verified"

    @property
    def conclusion(self) -> str:
        return str(self.get("opinion", self)["conclusion"])

    def __repr__(self) -> str:
        return f"<Audit {self.verdict}: {self.conclusion}>"
