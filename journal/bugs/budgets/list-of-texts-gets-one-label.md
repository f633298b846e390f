# A JSON table of 200 texts got one label

**Found by** a model that tested input files.

**Cause.** Only an array was a list.

**Fix.** So is an object of texts under numbers or under twenty keys, and an array of arrays. `NaN`, escapes, scripts with no spaces, XML with one attribute and XML in a legacy encoding no longer hide one.

**Test.** `TestAFileOfManyDocumentsIsKnownInAnyForm`.
