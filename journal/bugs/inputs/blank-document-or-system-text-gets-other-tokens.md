# Blank documents and some system messages got other tokens

A model that tested the converter found it.

**How it showed.** Under a template that trims, a blank document left line breaks that the template removes. `/no_think` stayed in a system message, where the template takes it out.

**Cause.** One flag stood for all that a template does to messages, and the module trimmed the document where the template trims the message. Go's white space also lacks U+001C to U+001F, which Python's has.

**Fix.** `python/capline/messages.py` probes the user's message, the system message and the user's after it apart: with each space at each end, with odd and blank texts, and with every text that the template holds. The module trims whole messages by those sets, and refuses a `system` that holds a switch. A template that edits the user's message otherwise is refused, as is one that leaves `<think>` open before the reply.

A template's date stays that of the conversion, since owners must agree on any day. The manual now says so.

**Test.** `python/tests/test_chat.py`, and `TestAMessageIsTrimmedWholeWhenItsDocumentIsBlank`. SmolLM3's published template was tried once, and its three switches were found.

**Cost.** The header has three more fields, and files without them still open. Probing is no proof: it misses a template that reacts only to two texts together, or to one that it builds.
