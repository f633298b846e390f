# A carried-on upload sent copies without the flag

**Found by** a model that tested the customer's commands.

**How it showed.** An upload began with `--send-copies-of`. The command without it carried on, and all 20 copies were sent.

**Cause.** The rows' fates were taken from the job's list, with no look at what this command would keep.

**Fix.** While there is more to upload, what is kept is worked out from this command and the older jobs. It carries on only if that gives the job's very groups.

**Test.** `TestAnUploadIsCarriedOnOnlyByACommandThatWouldSendItsRows`.

**Cost.** An upload that an earlier release began is not carried on if this one would keep more of it.
