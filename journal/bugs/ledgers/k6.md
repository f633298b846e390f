# K6: simulator seed 416 once dealt a job too often (not reproduced)

- **Found by:** the project's own records, which give no cause.
- **Tried:** a model that tested the core ran that seed 200 times on `7781b03`, and each run passed.
- **Fix and test:** none. The one failure is still unexplained.
