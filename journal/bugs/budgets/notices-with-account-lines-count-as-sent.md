# New notices with their own account lines counted as sent

**Found by** a model that checked the fix for restamped threads, which caused it.

**How it showed.** All of 200 new notices, each with a line such as INV-00123, were refused.

**Cause.** The line passed for a Bates number, unless a quarter of the input had that one form.

**Fix.** A text is known without its numbers only if at most two different texts of its input have the rest, as with runs.

**Test.** `TestNoticesOfManyFormsAreToldApartByTheirAccountLines`.

**Cost.** Three copies of a mail with their own numbers on each page have the shape of such notices, so they look new with new numbers. That is back in `some-changed-texts-look-new`.
