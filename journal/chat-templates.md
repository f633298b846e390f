# A chat template is followed, and not probed

*This still holds.*

**Problem.** The module writes a conversation as fixed texts around trimmed messages. The converter must know that the template does no more. It tried the template on messages
made from its own literals and numbers, and two rounds of more probes still let through one that acts on two places in a message, or on a number that it works out.

| option | result |
|---|---|
| more probes | no set of them is a proof |
| refuse a tree in which a message is anything but trimmed and printed, as a model's study proposed | it bars Qwen 3, which looks into a message to no effect, and SmolLM3's system message |
| run Jinja in the module | a template engine in every volunteer's sandbox, for a few models |
| **run the tree on unknown messages** | chosen |

`template_tree.py` turns each operation into a call, and refuses any kind of node that it does not know. `symbolic.py` keeps track of a message through joining and trimming, and
makes every other result unknown. Each question about an unknown value is answered both ways, and all ways must print the same. A way that differs only if a message has some word, or is blank, bars that.

**Numbers,** on the 222 templates in Hugging Face's TRL and two more in the manner of Llama 2's and SmolLM3's:

| | probing | following |
|---|---|---|
| the slowest, in one run | 1.6 s | 0.35 s |
| refused | the same templates | |
| SmolLM3's switches | the three real ones, and the template's own prose | the three |

Seven templates lose `system`, and ten now want a prompt that is not blank. Those are the price of not knowing an operation.

**Wrong guesses.** The first version lacked `join`, and took a template's own `raise_exception` for a difference. That refused 19 more templates, among them Mistral's newer ones.
The original has no tokens for a message that it rejects, so none can differ.

**Tests.** `test_what_is_found_of_a_template_holds_for_every_text` compares the verdicts on 400 random templates with Jinja itself. Three cases of `test_a_template_that_capline_cannot_follow_is_refused`
expected the refusal to quote the text at a slice. They are still refused, and the message no longer quotes it.
