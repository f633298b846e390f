# Texts with `\u` escapes got a second budget

**Found by** a model that tested the customer's commands. After `json.dumps`, all 200 Russian texts were sent again.

**Cause.** A text's letters dropped the backslash, and kept `u0434`.

**Fix.** Lists of version 5 read the escapes of JSON, Python and HTML as their characters, however often they were escaped again.

**Test.** `TestATextIsKnownWhateverEscapesItsCharacters`.

**Cost.** A text with entities, from which `&` and `;` have since been stripped, is known only by its runs. Older lists keep their own rule.
