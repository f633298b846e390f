package sentv5

import (
	"bytes"
	"slices"
)

// shortestQuoted is the least that a document has, if parameters may not quote it.
const shortestQuoted = 32

// FindIn returns what some readings of parameters quote of a listed document: its core, or both of its runs. It sets apart the sent documents that had nothing but their export's prompt.
func (list List) FindIn(readings [][]byte) (found string, prompts []string, _ error) {
	base, l := list.kind().roller(), list.kind().letters()
	text := bytes.Join(readings, []byte("\n"))
	if bare := unstamped(text); l.isCaseless && len(bare) != len(text) {
		text = slices.Concat(text, bare)
	}
	l.setBare(text)
	anchors := map[anchor]bool{0: true}
	for _, width := range anchorWidths {
		for _, p := range base.windows(l.text, width) {
			anchors[anchor(p)&anchorHash] = true
		}
	}
	places := map[piece]int{}
	isIndexed := map[int]bool{0: true}
	find := func(sought piece) string {
		if width := sought.width(); !isIndexed[width] {
			isIndexed[width] = true
			for at, p := range base.windows(l.text, width) {
				places[p] = at
			}
		}
		if at, isThere := places[sought]; isThere {
			return string(l.text[at:][:sought.width()])
		}
		return ""
	}
	err := list.Records(func(s Section, record []byte) {
		if s.Part != sketchesPart || found != "" {
			return
		}
		// Where there are runs or an anchor, only a text that has those is worth the search for its core.
		listed := decodeSketched(record)
		switch k := listed.sketch; {
		case k[0].width() < shortestQuoted, k[1].width() != runBytes && !anchors[listed.anchor&anchorHash], k[1].width() == runBytes && find(k[1]) == "":
		case s.Fate == Send && k.isOnlyPrompt():
			if prompt := find(k[0]); prompt != "" && !slices.Contains(prompts, prompt) {
				prompts = append(prompts, prompt)
			}
		case k[1].width() == runBytes && k[2].width() == runBytes:
			found = find(k[2])
		default:
			found = find(k[0])
		}
	})
	return found, prompts, err
}
