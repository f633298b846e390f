# The audit denied that a forbidden reader got more

- **Found by:** a model that tested who may read.
- **How it showed:** A forbidden reader was tagged later, and read a rerun. Its audit said "It was given nothing more".
- **Cause:** The sentence is true only of the run that found it.
- **Fix:** The audit says that, and what the owner could read with the other runs.
- **Test:** `TestAForbiddenReaderIsShownWithWhatOtherRunsGaveIt`.
