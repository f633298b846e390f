# A document that is now read rightly strands an earlier release's upload

**Found by** a model that tested upgrades. `7781b03` had begun an upload in which it misread one text. After the upgrade `submit` and `finish` each advised the other.

**Cause.** The job's header, packs and groups all follow from the bytes as they were read then.

**Not fixed.** To carry on, this release would have to send a text that it knows to be garbled, and have its label accepted. `submit` now names the cause, and the command
that labels the input on the customer's machine. The changelog says to complete uploads before upgrading.

**Test.** The known issue's script.
