// Package words writes numbers, shares and times for people, the same way in the terminal and the console.
package words

import (
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"golang.org/x/text/unicode/norm"

	"capline/internal/proto/ident"
)

// Integer is any count.
type Integer interface {
	~int | ~int64 | ~uint32 | ~uint64
}

// Number writes 12345 as "12,345".
func Number[N Integer](n N) string { return humanize.Comma(int64(n)) }

// Count writes "1 owner" or "2,000 owners".
func Count[N Integer](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return Number(n) + " " + noun
}

// Percent writes a share to at most two decimals. It rounds down, so that only the whole is 100%.
func Percent[N Integer](part, whole N) string {
	if whole == 0 {
		return "0%"
	}
	return strconv.FormatFloat(float64(uint64(part)*10_000/uint64(whole))/100, 'f', -1, 64) + "%"
}

// Share writes 0.005 as "0.5%".
func Share(share float64) string { return strconv.FormatFloat(share*100, 'g', 10, 64) + "%" }

// Mentions reports whether any of the names holds part, in upper or lower case, and with or without accents.
func Mentions(part string, names ...string) bool {
	part = searchable(part)
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(searchable(name), part) })
}

func searchable(text string) string {
	return strings.Map(func(r rune) rune {
		if r >= utf8.RuneSelf && unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(text))
}

// Ago writes a time in Unix milliseconds as "3 minutes ago".
func Ago(ms int64) string {
	if ms == 0 {
		return "never"
	}
	return humanize.Time(time.UnixMilli(ms))
}

// Span writes a length of time as "340ms", "2.5s" or "1h2m3s".
func Span(d time.Duration) string {
	switch d = max(0, d); {
	case d < time.Second:
		return d.Round(time.Millisecond).String()
	case d < 10*time.Second:
		return d.Round(100 * time.Millisecond).String()
	}
	return d.Round(time.Second).String()
}

// List writes "3, 4, 9".
func List[N Integer](ns []N) string {
	texts := make([]string, len(ns))
	for i, n := range ns {
		texts[i] = strconv.FormatInt(int64(n), 10)
	}
	return strings.Join(texts, ", ")
}

// ShortID is enough of a job's ID to name it in a command.
func ShortID(job ident.Job) string { return job.String()[:10] }
