# A prompt gave out a kept mail that replies quote

**Found by** a model that tested the fixes for parameters.

**How it showed.** 700 characters of an earlier batch's kept mail went to 6 owners of 6, if five replies quoted it or the prompt also had a common footer.

**Cause.** Holders were averaged over the whole prompt, and five made it that batch's own prompt.

**Fix.** They are counted at each place. Up to 32 still count as a quotation, if the upload kept so many and they are at most a quarter of it.

**Test.** `TestNeitherRepliesNorAFooterExcuseAQuotationOfAnotherUpload`.

**Cost.** A long footer of so few documents is refused too. A sent mail with five replies still passes, as `parameters-may-quote-a-much-quoted-mail`: an imprint cannot tell it from one of a batch's several prompts.
