package office

import (
	"encoding/xml"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// A workbook has what its sheets share.
type workbook struct {
	// words has the shared strings end to end, and ends where each does.
	words []byte
	ends  []int
	// looks is by a cell's style.
	looks []look
	// epoch is day zero.
	epoch time.Time
}

// A look is how a number is shown, as far as that changes its meaning.
type look uint8

const (
	plainNumber look = iota
	percentage
	moment
	timeOfDay
	// A duration's hours go on past 24.
	duration
)

// readWorkbook gives each sheet's name, and then a line for each row, with tabs between the cells.
func (x *reading) readWorkbook(main string) {
	links, w := x.linksOf(main), workbook{ends: []int{0}, epoch: time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)}
	for _, part := range targets(links, "sharedStrings") {
		x.readShared(&w, part)
	}
	for _, part := range targets(links, "styles") {
		w.looks = x.readLooks(part)
	}
	sheets := byID(links)
	x.walk(main, func(token xml.Token) {
		switch e, _ := token.(xml.StartElement); {
		case e.Name.Local == "workbookPr" && (attribute(e, "date1904") == "1" || attribute(e, "date1904") == "true"):
			w.epoch = time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC)
		case e.Name.Local == "sheet" && linkID(e) != "":
			x.write([]byte(attribute(e, "name")))
			x.part('\n')
			x.readSheet(&w, sheets[linkID(e)])
		}
	})
}

func (x *reading) readShared(w *workbook, part string) {
	isText, isPhonetic := false, false
	x.walk(part, func(token xml.Token) {
		switch t := token.(type) {
		case xml.StartElement:
			isText, isPhonetic = t.Name.Local == "t", isPhonetic || t.Name.Local == "rPh"
		case xml.EndElement:
			if isText, isPhonetic = false, isPhonetic && t.Name.Local != "rPh"; t.Name.Local == "si" {
				x.work.Hold(16)
				w.ends = append(w.ends, len(w.words))
			}
		case xml.CharData:
			if isText && !isPhonetic {
				x.work.Hold(len(t))
				w.words = append(w.words, strings.ReplaceAll(string(t), "_x000D_", "")...) // That is how Excel spells a CR.
			}
		}
	})
}

// literals matches what a number's format shows as it is.
var literals = regexp.MustCompile(`"[^"]*"|\[[^\]]*\]|[\\_*].|(?i)general`)

// elapsed matches the one kind of bracket that is no literal.
var elapsed = regexp.MustCompile(`(?i)^\[(h+|m+|s+)\]$`)

func withoutLiterals(format string) string {
	return strings.ToLower(literals.ReplaceAllStringFunc(format, elapsed.FindString))
}

func (x *reading) readLooks(part string) (looks []look) {
	custom, isOfCells := map[string]string{}, false
	x.walk(part, func(token xml.Token) {
		if end, isEnd := token.(xml.EndElement); isEnd && end.Name.Local == "cellXfs" {
			isOfCells = false
		}
		switch e, _ := token.(xml.StartElement); {
		case e.Name.Local == "numFmt":
			const longestFormat, formatSteps = 255, 4 << 10
			x.work.Spend(formatSteps)
			code := attribute(e, "formatCode")
			custom[attribute(e, "numFmtId")] = withoutLiterals(code[:min(len(code), longestFormat)])
		case e.Name.Local == "cellXfs":
			isOfCells = true
		case e.Name.Local == "xf" && isOfCells:
			looks = append(looks, lookOf(attribute(e, "numFmtId"), custom))
		}
	})
	return looks
}

func lookOf(id string, custom map[string]string) look {
	number, _ := strconv.Atoi(id) // A style with none is plain.
	among := func(first, last int) bool { return custom[id] == "" && number >= first && number <= last }
	switch format := custom[id]; {
	case strings.Contains(format, "["), among(46, 46):
		return duration
	case strings.ContainsAny(format, "hs") && !strings.ContainsAny(format, "yd"), among(18, 21), among(45, 47):
		return timeOfDay
	case strings.ContainsAny(format, "ymd"), among(14, 22), among(27, 36), among(50, 58):
		return moment
	case strings.Contains(format, "%"), number == 9, number == 10:
		return percentage
	}
	return plainNumber
}

func (x *reading) readSheet(w *workbook, part string) {
	var kind, style, within string
	x.walk(part, func(token xml.Token) {
		switch t := token.(type) {
		case xml.StartElement:
			if within = t.Name.Local; within == "c" {
				kind, style = attribute(t, "t"), attribute(t, "s")
			}
		case xml.EndElement:
			if within = ""; t.Name.Local == "c" {
				x.part('\t')
			} else if t.Name.Local == "row" {
				x.part('\n')
			}
		case xml.CharData:
			switch within {
			case "v":
				x.write(w.shown(t, kind, style))
			case "t":
				x.write(t)
			}
		}
	})
	x.readLinked(x.linksOf(part), 1)
}

// shown gives a formula's last result, a date as in ISO 8601, and any other number with the 15 digits that Excel keeps.
func (w *workbook) shown(value []byte, kind, style string) []byte {
	const lastDay, secondsInADay = 2958465, 86400
	number, err := strconv.ParseFloat(string(value), 64)
	how := plainNumber
	if i, err := strconv.Atoi(style); err == nil && i < len(w.looks) {
		how = w.looks[i]
	}
	switch {
	case err != nil, kind == "str":
		return value
	case kind == "s":
		return w.words[w.ends[int(number)]:w.ends[int(number)+1]]
	case kind == "b":
		return []byte(strings.ToUpper(strconv.FormatBool(number != 0)))
	case how == percentage:
		return append(strconv.AppendFloat(nil, 100*number, 'g', 15, 64), '%')
	case how == duration && math.Abs(number) <= lastDay:
		seconds, sign := int64(math.Round(math.Abs(number)*secondsInADay)), ""
		if number < 0 {
			sign = "-"
		}
		return fmt.Appendf(nil, "%s%d:%02d:%02d", sign, seconds/3600, seconds/60%60, seconds%60)
	case (how == moment || how == timeOfDay) && number >= 0 && number <= lastDay:
		layout := time.DateTime
		if number < 1 || how == timeOfDay {
			layout = time.TimeOnly
		} else if number == math.Trunc(number) {
			layout = time.DateOnly
		}
		return time.Unix(w.epoch.Unix()+int64(math.Round(number*secondsInADay)), 0).UTC().AppendFormat(nil, layout)
	}
	return strconv.AppendFloat(nil, number, 'g', 15, 64)
}
