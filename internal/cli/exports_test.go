package cli

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/jobdir"
)

var exportSeeds = flag.Int("export-seeds", 2, "matters to export again and again")

// A matter has texts, of which the first are the members of a family that no owner may read.
type matter struct {
	t     *testing.T
	dice  *rand.Rand
	texts []string
	// textOf has the number of the text that each ID was ever given to.
	textOf map[string]int
}

const matterTexts, matterMembers, matterBatches = 300, 60, 4

func newMatter(t *testing.T, seed uint64) *matter {
	m := &matter{t: t, dice: rand.New(rand.NewPCG(seed, 0)), textOf: map[string]int{}}
	for range matterTexts {
		m.texts = append(m.texts, m.words(6+m.dice.IntN(1+m.dice.IntN(120))))
	}
	return m
}

func (m *matter) words(count int) string {
	var text []byte
	for range count {
		text = append(text, "Aa"[m.dice.IntN(2)]+byte(m.dice.IntN(26)))
		for range 2 + m.dice.IntN(6) {
			text = append(text, 'a'+byte(m.dice.IntN(26)))
		}
		text = append(text, ' ')
	}
	return strings.TrimSpace(string(text))
}

func oneOf[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

// export writes the texts that a batch adds, and some of the earlier ones, in a style of its own.
func (m *matter) export(batch int, family string) string {
	prefix := oneOf(m.dice, "DOC", fmt.Sprint("VOL", batch, "-"))
	recase := oneOf(m.dice, strings.Clone, strings.ToLower, strings.ToUpper)
	space := oneOf(m.dice, " ", "  ", "\r\n")
	form := oneOf(m.dice, "", m.words(25)+": ", "Document #. Is it privileged? ") + "*" + oneOf(m.dice, "", "\n\nCONFIDENTIAL #", " #")
	number := oneOf(m.dice, family, family+".0", `"`+family+`"`)
	var lines []byte
	for _, i := range m.dice.Perm(len(m.texts)) {
		arrives := i % matterBatches
		if i < matterMembers*2/3 {
			arrives = 0
		}
		if arrives > batch || arrives < batch && m.dice.IntN(2) == 0 {
			continue
		}
		id, cell := fmt.Sprint(prefix, i), `""`
		if m.textOf[id] = i; i < matterMembers {
			cell = number
		}
		text := strings.NewReplacer("#", id, "*", strings.ReplaceAll(recase(m.texts[i]), " ", space)).Replace(form)
		lines = fmt.Appendf(lines, "{\"id\":%q,\"family\":%s,\"text\":%s}\n", id, cell, must.Get(json.Marshal(text)))
	}
	path := filepath.Join(m.t.TempDir(), "export.jsonl")
	noError(m.t, os.WriteFile(path, lines, 0o600))
	return path
}

// check goes by the parts of the jobs' folders, which are written before a document leaves.
func (m *matter) check(profiles []idleCustomer) {
	timesSent, hasRow := make([]int, len(m.texts)), map[string]bool{}
	for _, status := range (course{idleCustomer: profiles[0]}).jobs() {
		for _, profile := range profiles {
			local, err := jobdir.OpenUnder(filepath.Join(profile.home, "jobs"), status.ID)
			if err != nil {
				continue
			}
			for id, err := range local.Contents().IDs() {
				noError(m.t, err)
				timesSent[m.textOf[id]]++
				hasRow[id] = true
			}
			for _, id := range slices.Concat(must.Get(local.Contents().KeptIDs())...) {
				hasRow[id] = true
			}
		}
	}
	for i, times := range timesSent {
		if isKept := i < matterMembers; isKept && times != 0 || !isKept && times != 1 {
			m.t.Errorf("text %d, of %d bytes, was sent %d times", i, len(m.texts[i]), times)
		}
	}
	for id := range m.textOf {
		if !hasRow[id] {
			m.t.Errorf("document %s has no row", id)
		}
	}
}

func TestAMatterThatIsExportedAgainAndAgainLeavesOnce(t *testing.T) {
	stories := map[string]func(*testing.T, idleCustomer){}
	for seed := range uint64(*exportSeeds) {
		stories[fmt.Sprint("seed ", seed)] = func(t *testing.T, firm idleCustomer) {
			m, profiles := newMatter(t, seed), []idleCustomer{firm, firm.colleague()}
			terms := []string{"--cap", "25%", "--large-families", "local"}
			for batch := range matterBatches {
				args, who := slices.Concat(terms, []string{"--only-new", m.export(batch, "17")}), m.dice.IntN(2)
				one, other := profiles[who], profiles[1-who]
				switch m.dice.IntN(3) {
				case 0:
					one.runUntil(1+m.dice.Int64N(3000), append([]string{"submit"}, args...)...)
				case 1:
					// The loser's export gets no job, so its IDs need no rows.
					rival := *m
					rival.textOf = map[string]int{}
					if code := other.submitAround(func() { one.submit(args...) }, slices.Concat(terms, []string{"--only-new", rival.export(batch, "17")})...); code != exitHeld {
						t.Errorf("the loser of a race exits with %d", code)
					}
				}
				one.submit(args...)
			}
			m.check(profiles)
			if job := firm.submit(newMatter(t, ^seed).export(0, "18"), "--cap", "100%"); job.Local+job.Known > 0 {
				t.Errorf("of another matter, %d were kept and %d left out", job.Local, job.Known)
			}
		}
	}
	eachFirm(t, stories)
}
