package cli

import (
	"strings"
	"testing"
)

func TestNoFlagIsTakenTwiceAndDropped(t *testing.T) {
	export := exportOf(t, 2, func(int) (string, string) { return "F", "words" })
	for line, flag := range map[string]string{
		"try X --text-column family --text-column text": "--text-column", "try X --id-column text --id-column=id": "--id-column", "try X -o a.csv --output b.csv": "--output",
		"try X --function a --function b": "--function", "try X --model a --model b": "--model", "try X --params a --params b": "--params", "try X --data a --data b": "--data",
		"try X --root a --root b": "--root", "submit X --name a --name b": "--name",

		"try X --group-size 2 --docs-per-group=3": "", "try X --format tsv --format jsonl": "", "--home a try X": "",
		"try X --text-column text --text-column=text": "", "try X --with family --with function": "", "try X --ignore-column a --ignore-column b": "",
	} {
		code, _, said := runHere(t, strings.Fields(strings.ReplaceAll(line, "X", export))...)
		if flag == "" && code != exitOK || flag != "" && (code != exitUsage || !strings.Contains(said, flag+" is given twice")) {
			t.Errorf("%s: exit %d, %s", line, code, said)
		}
	}
}
