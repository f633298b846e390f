# A damaged folder let a kept family be sent

**Found by** a model that read the code. With a job's `job.json`, `kept` or `origin` damaged or missing, the next batch sent the new members of a family that the job had kept, and exited with 0.

**Cause.** `submit` took a folder that it could not read for one that kept nothing.

**Fix.** Such a folder stops a new job, with the ways to mend it. It does not stop the repeat that mends it, nor a command that says to send large families.
Likewise a job from before there were lists is no longer entered with only the IDs that precede the damage.

**Cost.** While the folder of a job that may have kept documents is damaged, inputs with families, or with documents of that job, are refused.

**Test.** `TestAFolderThatDoesNotTellWhatWasKeptStopsANewJob`.
