"""Runs Capline jobs on dataframes and files, and converts Hugging Face models for them.

    job = capline.submit(frame, model="sentence-transformers/all-MiniLM-L6-v2", cap="0.5%")
    table = job.wait().results()

The `capline` program does the work and applies every rule. These functions use its saved login; a `Client` can use another.
"""

from ._client import Client, Job, Matter
from ._errors import BadInput, Denied, Error, Failed, Held, Incomplete, NotFound, OverCap, Refusal, TimeLimit, Unreachable
from ._reports import Audit, Report, Status

_default = Client()
submit = _default.submit
plan = _default.plan
run_locally = _default.run_locally
validate = _default.validate
job = _default.job
jobs = _default.jobs
matter = _default.matter
results = _default.results
audit = _default.audit
converted = _default.converted

__all__ = [
    "Audit", "BadInput", "Client", "Denied", "Error", "Failed", "Held", "Incomplete", "Job", "Matter", "NotFound", "OverCap", "Refusal", "Report",
    "Status", "TimeLimit", "Unreachable", "audit", "converted", "job", "jobs", "matter", "plan", "results", "run_locally", "submit", "validate",
]  # fmt: skip
