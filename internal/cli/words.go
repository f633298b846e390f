package cli

import (
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

type integer interface {
	~int | ~int64 | ~uint32 | ~uint64
}

// number writes 12345 as "12,345".
func number[N integer](n N) string { return humanize.Comma(int64(n)) }

// count writes "1 owner" or "2,000 owners".
func count[N integer](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return number(n) + " " + noun
}

// percent writes a share to at most two decimals. It rounds down, so that only the whole is 100%.
func percent[N integer](part, whole N) string {
	if whole == 0 {
		return "0%"
	}
	return strconv.FormatFloat(float64(uint64(part)*10_000/uint64(whole))/100, 'f', -1, 64) + "%"
}

// ago writes a time in Unix milliseconds as "3 minutes ago".
func ago(ms int64) string {
	if ms == 0 {
		return "never"
	}
	return humanize.Time(time.UnixMilli(ms))
}

// numberList writes "3, 4, 9".
func numberList[N integer](ns []N) string {
	texts := make([]string, len(ns))
	for i, n := range ns {
		texts[i] = strconv.FormatInt(int64(n), 10)
	}
	return strings.Join(texts, ", ")
}
