# The converter missed a template's edit

**Found by** a model that tested the earlier fixes. A template that acts on two texts together was accepted.

**Cause.** Each literal was tried alone.

**Fix.** The template is also run with its comparisons and arguments watched, which finds the texts that it builds and the lengths that it cuts at. Those are tried alone, in pairs and all together.

**Test.** `test_a_template_that_capline_cannot_follow_is_refused`.

**Second fix.** Each text is also tried at each distance from either end that the template names, and that many times. The 19 published templates that were tried are described as before. Qwen 3's could not be downloaded, so a test imitates its look into a message.

**Still open** for a condition on several places at once, or on arithmetic. No set of probes is a proof. To refuse every template that looks into a message would bar Qwen 3, which does so to no effect.
