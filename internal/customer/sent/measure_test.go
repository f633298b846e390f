package sent

import (
	"bufio"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/charmap"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

// These tests measure the rule on real mail. scripts/corpora.py makes what they read.
var (
	corpora = flag.String("corpora", "", "the folder of the corpora to measure on")
	split   = flag.String("split", "held out", "any word, which chooses the threads that are sent")
)

var corpusNames = []string{"enron", "spamassassin", "contracts", "letters", "notices", "short"}

type specimen struct {
	Text, Body, Thread string
	Date               float64
	// Mid is a mail's Message-Id, and Refs are those of the mails that it answers.
	Mid  string
	Refs []string
}

func specimens(t testing.TB, name string) (all []specimen) {
	if *corpora == "" {
		t.Skip("it runs with -corpora")
	}
	file := must.Get(os.Open(filepath.Join(*corpora, name+".jsonl")))
	defer func() { _ = file.Close() }()
	lines := bufio.NewScanner(file)
	for lines.Buffer(nil, 1<<26); lines.Scan(); {
		var s specimen
		must.Get(0, json.Unmarshal(lines.Bytes(), &s))
		all = append(all, s)
	}
	return all
}

func halves(all []specimen) (sent, others []specimen) {
	for _, s := range all {
		if xxh3.HashString(s.Thread+*split)%2 == 0 {
			sent = append(sent, s)
		} else {
			others = append(others, s)
		}
	}
	return sent, others
}

type alter func(dice *rand.Rand, s specimen) string

func asIs(_ *rand.Rand, s specimen) string     { return s.Text }
func bodyOnly(_ *rand.Rand, s specimen) string { return cmp.Or(s.Body, s.Text) }

func exported(prefix string, all []specimen, a alter) (docs []intake.Document) {
	dice := rand.New(rand.NewPCG(xxh3.HashString(prefix), 1))
	for row, s := range all {
		docs = append(docs, document(fmt.Sprint(prefix, row), a(dice, s)))
	}
	return docs
}

func paged(endorsement string, words int) alter {
	return func(dice *rand.Rand, s specimen) (text string) {
		for page := range slices.Chunk(strings.Fields(s.Text), words) {
			text += strings.Join(page, " ") + fmt.Sprintf(endorsement, dice.IntN(1e7))
		}
		return text
	}
}

func reworded(count func(words int) int) alter {
	return func(dice *rand.Rand, s specimen) string {
		words := strings.Fields(s.Text)
		for range count(len(words)) {
			words[dice.IntN(len(words))] = someWords(dice, 1)
		}
		return strings.Join(words, " ")
	}
}

func misscanned(dice *rand.Rand, s specimen) string {
	return strings.Map(func(r rune) rune {
		if dice.Float64() < 0.02 {
			return 'a' + dice.Int32N(26)
		}
		return r
	}, s.Text)
}

func withAccents(_ *rand.Rand, s specimen) string {
	return strings.NewReplacer("e ", "é ", "u", "ü").Replace(s.Text)
}

// least is the percentage that the guarantees promise on real mail.
var alterations = []struct {
	name         string
	first, again alter
	least        float64
}{
	{"prompted and stamped", asIs, func(d *rand.Rand, s specimen) string {
		return fmt.Sprintf("Say whether this is privileged.\n%s\nCONFIDENTIAL PRD-%07d", s.Text, d.IntN(1e7))
	}, 95},
	{"pages restamped", paged("\nConfidential XYZ%07d\n", 150), paged("\nAttorneys only ABC%07d\n", 180), 95},
	{"three words edited", asIs, reworded(func(int) int { return 3 }), 95},
	{"5% of words edited", asIs, reworded(func(n int) int { return n/20 + 1 }), 95},
	{"2% of letters misread", asIs, misscanned, 95},
	{"misread and prompted", withAccents, func(d *rand.Rand, s specimen) string {
		return "Classify: " + must.Get(charmap.Windows1252.NewDecoder().String(withAccents(d, s)))
	}, 95},
	{"escaped and prompted", withAccents, func(d *rand.Rand, s specimen) string { return "Classify: " + strconv.QuoteToASCII(withAccents(d, s)) }, 95},
	{"body only", asIs, bodyOnly, 50},
	{"body quoted in a reply", asIs, func(d *rand.Rand, s specimen) string {
		return someWords(d, 60) + "\nAnn wrote:\n> " + strings.ReplaceAll(bodyOnly(d, s), "\n", "\n> ")
	}, 50},
	{"cut to half", asIs, func(_ *rand.Rand, s specimen) string { return s.Text[:len(s.Text)/2] }, 50},
	{"cut to a quarter", asIs, func(_ *rand.Rand, s specimen) string { return s.Text[:len(s.Text)/4] }, 0},
}

func percent(part, whole int) float64 { return 100 * float64(part) / float64(whole) }

func eachCorpus(t *testing.T, measure func(t *testing.T, all []specimen, isMail bool)) {
	for i, name := range corpusNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			measure(t, specimens(t, name), i < 2)
		})
	}
}

// It logs the share of changed copies that are known under new IDs, if the whole export comes back, and if 7 come among 100 new ones.
func TestMeasureRecall(t *testing.T) {
	const trials, few, among = 30, 7, 100
	eachCorpus(t, func(t *testing.T, all []specimen, isMail bool) {
		sent, others := halves(all)
		for _, c := range alterations {
			list, again := encoded(t, api.Secret{1}, nil, exported("A", sent, c.first)...), exported("X", sent, c.again)
			whole, found, dice := percent(compare(t, list, again...).Known, len(sent)), 0, rand.New(rand.NewPCG(3, 3))
			for trial := range trials {
				batch := exported("B", others[dice.IntN(len(others)-among):][:among], c.first)
				for i := range few {
					batch = append(batch, again[(trial*few+i)*len(again)/(trials*few)])
				}
				for _, like := range compare(t, list, batch...).Likeness[among:] {
					found += min(1, int(like))
				}
			}
			t.Logf("%s\t%.1f\t%.1f", c.name, whole, percent(found, trials*few))
			if isMail && whole < c.least {
				t.Errorf("%s: under %v%% are known", c.name, c.least)
			}
		}
	})
}

// It logs the share of new documents that count as sent: of the other threads, of those if only 100 were sent, and of the later half by date.
func TestMeasureNew(t *testing.T) {
	eachCorpus(t, func(t *testing.T, all []specimen, isMail bool) {
		flagged := func(sent, others []specimen) float64 {
			return percent(compare(t, encoded(t, api.Secret{1}, nil, exported("A", sent, asIs)...), exported("B", others, asIs)...).Known, len(others))
		}
		sent, others := halves(all)
		var few []specimen
		for i := range 100 {
			few = append(few, sent[i*len(sent)/100])
		}
		byThread, afterFew := flagged(sent, others), flagged(few, others)
		slices.SortStableFunc(all, func(a, b specimen) int { return cmp.Compare(a.Date, b.Date) })
		byDate := flagged(all[:len(all)/2], all[len(all)/2:])
		t.Logf("new\t%.2f\t%.2f\t%.2f", byThread, afterFew, byDate)
		if max(byThread, byDate) > 10 || isMail && afterFew > 10 {
			t.Error("over a tenth count as sent")
		}
	})
}

// quotes reports whether a reply has 96 letters in a row of a mail's body, above any signature or list's footer.
func quotes(reply, mail specimen) bool {
	body := mail.Body
	for _, end := range []string{"\n-- ", "\n-------", "\n_______"} {
		body, _, _ = strings.Cut(body, end)
	}
	own, quoting := string(appendAlphanumerics(nil, []byte(body))), string(appendAlphanumerics(nil, []byte(reply.Body)))
	for at := 0; at+96 <= len(own); at += 4 {
		if strings.Contains(quoting, own[at:at+96]) {
			return true
		}
	}
	return false
}

// It keeps one mail in a hundred, ten times over, and logs how many replies that quote one would be sent, and how many other rows stay.
func TestMeasureKept(t *testing.T) {
	const every, turns = 100, 10
	all, rowOf := specimens(t, "spamassassin"), map[string]int{}
	for row, s := range all {
		rowOf[s.Mid] = row
	}
	for form, a := range map[string]alter{"raw": asIs, "bodies": bodyOnly} {
		docs := exported("A", all, a)
		var replies, sentNow, sentLater, homeNow, homeLater, laterRows int
		for turn := range turns {
			isKept := func(row int) bool { return row%every == turn*every/turns }
			var kept []uint32
			var first, later []intake.Document
			var fates []Fate
			placeOfReply := map[uint32]uint32{}
			for row, s := range all {
				isReply := !isKept(row) && slices.ContainsFunc(s.Refs, func(ref string) bool {
					at, found := rowOf[ref]
					return found && isKept(at) && quotes(s, all[at])
				})
				if isReply {
					placeOfReply[uint32(row)] = uint32(len(later))
				}
				if isKept(row) {
					kept, first, fates = append(kept, uint32(row)), append(first, docs[row]), append(fates, Keep)
				} else if row%2 == 0 && !isReply {
					first, fates = append(first, docs[row]), append(fates, Send)
				} else {
					later = append(later, docs[row])
				}
			}
			holders := must.Get(indexOf(docs...).source.Holders(t.Context(), kept))
			withheld := slices.Compact(slices.Sorted(slices.Values(compare(t, encoded(t, api.Secret{1}, fates, first...), later...).Withheld)))
			for row, place := range placeOfReply {
				if _, isHeld := holders[row]; !isHeld {
					sentNow++
				}
				if !slices.Contains(withheld, place) {
					sentLater++
				}
			}
			replies, homeNow, homeLater, laterRows = replies+len(placeOfReply), homeNow+len(holders), homeLater+len(withheld), laterRows+len(later)
		}
		t.Logf("%s: of %d replies, %d are sent in the same batch, and %d in a later one. %.1f%% and %.1f%% of those batches stay at home",
			form, replies, sentNow, sentLater, percent(homeNow, turns*len(all)), percent(homeLater, laterRows))
		if 20*max(sentNow, sentLater) > replies {
			t.Error("over one reply in twenty is sent")
		}
	}
}

// BenchmarkMail records half of Enron's mails and compares the other half, each in 20 ciphers.
func BenchmarkMail(b *testing.B) {
	sent, others := halves(specimens(b, "enron"))
	var first, second []intake.Document
	for n := range uint64(20) {
		order := rand.New(rand.NewPCG(n, 0)).Perm(26)
		cipher := func(_ *rand.Rand, s specimen) string {
			return strings.Map(func(r rune) rune {
				if small := r | 0x20; 'a' <= small && small <= 'z' {
					return 'a' + rune(order[small-'a'])
				}
				return r
			}, s.Text)
		}
		first, second = append(first, exported(fmt.Sprint("A", n, "-"), sent, cipher)...), append(second, exported(fmt.Sprint("B", n, "-"), others, cipher)...)
	}
	list := encoded(b, api.Secret{1}, nil, first...)
	b.Run("record", func(b *testing.B) {
		for b.Loop() {
			encoded(b, api.Secret{1}, nil, first...)
		}
		b.ReportMetric(float64(b.N*len(first))/b.Elapsed().Seconds(), "mails/s")
		b.ReportMetric(float64(len(list)/len(first)), "bytes/mail")
	})
	b.Run("compare", func(b *testing.B) {
		for b.Loop() {
			compare(b, list, second...)
		}
		b.ReportMetric(float64(b.N*len(second))/b.Elapsed().Seconds(), "mails/s")
	})
}
