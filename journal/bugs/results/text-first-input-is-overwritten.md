# `-o` replaced an input whose rows start with the text

- **Found by:** a model that tried to break [the rule for what an output replaces](results-overwrite-the-input.md).
- **Showed:** `results -o`, `try -o` and `audit --save` replaced a file of `{"text","label","id"}` rows, with exit 0.
- **Cause:** Only the third cell and later ones were looked at, and not those headed `problem` or `function`.
- **Fix:** Every cell of the first row is checked against the headings of texts, and against the job's roll.
- **Cost:** Results whose IDs are headed `text` are refused by another job's command.
- **Test:** `TestNoOutputReplacesAnInputWhateverTheOrderOfItsColumns`.
