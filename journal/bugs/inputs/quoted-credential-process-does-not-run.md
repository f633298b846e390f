# A wholly quoted `credential_process` did not run

**Found by** a model that read the code.

**Cause.** The shell took the whole line for a program's name.

**Fix.** The quotes are dropped unless they hold a program's path. Comments are now stripped in one place.

**Test.** The test of profiles in `intake/bucket_faults_test.go`.

The SDK's loader [was tried before](sound-aws-config-blocks-every-bucket.md), and is still not used.
