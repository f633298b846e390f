package sent

import "slices"

// This file has the rule for a text that has changed. A row is laid over a listed text where their marks agree, and how much of the
// lesser one they then share is the evidence. New documents give some evidence too, by quoting old ones or having their sender's
// headers. So the weaker it is, the more of the input must give it: whatever changed many texts of an export has changed the others too.

// evidence is what a row shows of a listed text.
type evidence uint8

const (
	none evidence = iota
	// A namesake has the text's ID.
	namesake
	// alike has what the text shares with others, as a further notice of the same form does, or a little of the text under its ID.
	alike
	// half shares half of the lesser one's body, or all of a body of a few words.
	half
	// edited agrees with the text from end to end, but not everywhere.
	edited
	// sure has nearly all of the text, or is nothing but a part of it.
	sure
)

// Edited rows count if one row in editedShare is at least that. All evidence counts if one in changedShare is at least half,
// or if half of the listed texts have returned.
// journal/sent-before.md has what new mail gives of each.
const editedShare, changedShare, leastChanged = 32, 4, 8

// An overlay is a row laid over a text, which starts at shift.
type overlay struct {
	shift int
	// marks counts those that lie on the row, and hits those of them that it has.
	marks, hits int
	// inStep counts the most hits that lie as far apart as their marks do.
	inStep int
	// These are weights: of the marks that lie on the row, of those from the first hit to the last, of the hits, and of the hits in the row's body.
	lying, spanned, hit, inBody int
}

func (r *rowSearch) overlay(w *wanted, hits []hit) overlay {
	o, shifts := overlay{hits: len(hits)}, make([]int, 0, ownMarks)
	for _, h := range hits {
		weight := int(w.weights[h.mark()])
		o.hit, o.inBody = o.hit+weight, o.inBody+weight*oneIf(!r.isCommon[r.wordAt(int(h.at)+runLetters/2)])
		shifts = append(shifts, int(h.at)-w.placeOf(h.mark()))
	}
	var chains [ownMarks]int
	for i, h := range hits {
		for j, before := range hits[:i] {
			// An offset is exact to a part in 255 of the text, and edits or endorsements may change a distance by a quarter.
			if drift := max(shifts[i]-shifts[j], shifts[j]-shifts[i]); drift <= runLetters/2+int(w.letters)/128+int(h.at-before.at)/4 {
				chains[i] = max(chains[i], chains[j])
			}
		}
		chains[i]++
	}
	o.inStep = slices.Max(chains[:])
	slices.Sort(shifts)
	o.shift = shifts[len(shifts)/2]
	for m := range int(w.marks) {
		at, isSpanned := w.placeOf(m)+o.shift, hits[0].mark() <= m && m <= hits[len(hits)-1].mark()
		if isSpanned || at >= 0 && at+runLetters <= len(r.letters) {
			o.marks, o.lying, o.spanned = o.marks+1, o.lying+int(w.weights[m]), o.spanned+int(w.weights[m])*oneIf(isSpanned)
		}
	}
	return o
}

const leastHits = 3

// strayRate is how often the row hits a mark of the list for no reason. A small list cannot show that it is under one in a hundred.
func (r *rowSearch) strayRate(w *wanted) float64 {
	return float64(r.strays[w.into]+1) / float64(w.into.marks+100)
}

// mayBeChance reports whether a row that hits the list's other marks so often would hit as many of one sketch by chance, once in a million.
// That is so where all texts have a small vocabulary.
func (r *rowSearch) mayBeChance(w *wanted, hits int) bool {
	rate, chance := r.strayRate(w), 1.0
	for i := range hits {
		chance *= rate * float64(int(w.marks)-i) / float64(i+1)
	}
	return chance > 1e-6
}

// agrees reports whether the hits are three in ten of the marks on the row, reach over half of those, and are mostly in step.
func (o overlay) agrees() bool {
	return o.inStep >= leastHits && 2*o.inStep >= o.hits && 10*o.hits >= 3*o.marks && 2*o.spanned >= o.lying
}

// isClean reports whether there are many, and hardly any is missed.
func (o overlay) isClean() bool { return o.hits >= 6 && 8*o.hits >= 7*o.marks }

// judgeRuns takes the different marks of one sketch that the row has.
func (r *rowSearch) judgeRuns(w *wanted, hits []hit) verdict {
	listed := int(w.letters)
	off := max(listed-len(r.letters), len(r.letters)-listed)
	if w.kind == allRuns {
		switch {
		case off > listed/4+tellingLetters || 2*len(hits) < evenMarks:
			return verdict{}
		case w.into.isSecret && len(hits) >= evenMarks-1:
			return verdict{sure, part} // Only a crowd tells a form from many copies.
		}
		return verdict{alike, whole}
	}
	if at, isThere := r.wholeAt(w, hits[0]); isThere {
		return r.judgeStretch(w, at)
	} else if len(hits) == 1 {
		return verdict{}
	}
	r.needBody()
	o, isAsLong := r.overlay(w, hits), off <= listed/12+runLetters/2
	var v verdict
	if w.kind == ownRuns {
		v = r.judgeBody(w, o, isAsLong)
	} else if o.agrees() && (isAsLong || w.kind == longRuns && 8*o.hits >= 7*o.marks) {
		v.evidence = edited
	}
	if r.mayBeChance(w, o.inStep) {
		v.evidence = min(v.evidence, alike)
	} else if v.evidence > half && r.couldRecur(w.runsOf(hits)...) {
		v.evidence = half
	}
	return v
}

// runsOf returns where the row has them, in its own order.
func (w *wanted) runsOf(hits []hit) []stretch {
	runs, width := make([]stretch, len(hits)), runLetters
	if w.kind == longRuns {
		width = 2 * runLetters
	}
	for i, h := range hits {
		runs[i] = stretch{int(h.at), int(h.at) + width}
	}
	slices.SortFunc(runs, func(a, b stretch) int { return a.start - b.start })
	return runs
}

// wholeAt returns where the row has all of the text, letter for letter, going by a hit on its first mark.
func (r *rowSearch) wholeAt(w *wanted, h hit) (at stretch, isThere bool) {
	at.start = int(h.at) - int(w.first)
	at.end = at.start + int(w.letters)
	return at, h.mark() == 0 && at.start >= 0 && at.end <= len(r.letters) && uint32(r.seed.digest(at.of(r.letters))) == w.check &&
		!r.splitsNumber(at.start) && !r.splitsNumber(at.end)
}

func (r *rowSearch) judgeBody(w *wanted, o overlay, isAsLong bool) verdict {
	// No sender's headers or signature has so many letters that are not common.
	const plenty = 256
	listed, lettersOf := int(w.letters), func(weight int) int { return int(w.own) * weight / fullWeight }
	body, further := r.bodyLetters(runLetters), r.bodyLetters(1)-r.bodyWithin(stretch{o.shift, o.shift + listed})
	isWithin, holdsAll := further <= runLetters, o.marks == int(w.marks)
	extent := partIf(further > max(runLetters, min(listed, len(r.letters))/4))
	// A text's own letters lie together, unless they are the fields of a header or a form.
	isSolid := 3*int(w.own) >= 2*(w.placeOf(int(w.marks)-1)-w.placeOf(0))
	isMuch := lettersOf(o.hit) >= max(tellingLetters, min(listed/4, body-runLetters, plenty))
	switch {
	case o.isClean() && isSolid && isMuch && (holdsAll || isWithin):
		return verdict{sure, extent}
	case 2*o.inBody < o.hit: // The row's own input shows what they share to be boilerplate.
	case o.agrees() && (isAsLong || isWithin && (o.hits == o.marks || 4*lettersOf(o.spanned) >= 3*body)):
		return verdict{edited, extent}
	case o.agrees() && (holdsAll || isWithin),
		2*o.hit >= fullWeight && lettersOf(o.hit) >= tellingLetters,
		2*lettersOf(o.inBody) >= max(body, 2*leastBody):
		return verdict{half, extent}
	}
	if r.isNamesake(w) || isAsLong || 2*o.hit >= fullWeight || o.agrees() && isWithin {
		return verdict{alike, whole}
	}
	return verdict{}
}

// judgeStretch takes where the row has it.
func (r *rowSearch) judgeStretch(w *wanted, at stretch) verdict {
	const stray, leastUnderAnyID = 2, runLetters / 2
	width := at.width()
	if width < leastUnderAnyID && !r.isNamesake(w) {
		return verdict{}
	}
	r.needBody()
	switch further := r.bodyLetters(1) - r.bodyWithin(at); {
	case w.kind == wholeBody && !r.isNamesake(w) && r.couldRecur(at):
		return verdict{[...]evidence{alike, half}[oneIf(further <= stray)], brief}
	case width >= tellingLetters,
		width >= leastBody && further <= stray,
		w.kind == wholeText && (width >= runLetters && further <= stray || 2*width >= 3*runLetters && further <= r.bodyWithin(at)):
		return verdict{sure, partIf(further > max(runLetters, width/4))}
	case r.isNamesake(w):
		return verdict{half, whole}
	case further <= stray:
		return verdict{half, brief}
	case further <= 2*width:
		return verdict{alike, brief}
	}
	return verdict{}
}

func (r *rowSearch) isNamesake(w *wanted) bool { return w.id == r.id && w.id != 0 }

// longestThread is how many different texts may hold one that is no boilerplate.
const longestThread = 32

func mostInThread(rows int) int { return max(2, min(longestThread, rows/4)) }

// A verdict is what one row shows of one text, before it is known how many other rows show the same.
type verdict struct {
	evidence evidence
	extent   extent
}

// An extent tells what else the two could be, if many rows have the text.
type extent uint8

const (
	// whole: copies, or else letters of one form.
	whole extent = iota
	// part: the row has much beside the text, which may be a disclaimer that was once a document.
	part
	// brief: they share a few words, which may be a common phrase.
	brief
)

// among returns what is left of the evidence if so many different texts of an input's rows give some.
func (v verdict) among(texts, rows int) evidence {
	isCrowd := texts > mostInThread(rows)
	switch {
	case v.extent == part && isCrowd, v.extent == brief && texts > mostCopies:
		return none
	case v.extent == whole && v.evidence < sure && (isCrowd || v.evidence == edited && texts > mostCopies), v.extent == brief && texts > 2:
		return min(v.evidence, alike)
	}
	return v.evidence
}

func partIf(isPart bool) extent { return [...]extent{whole, part}[oneIf(isPart)] }

// findings are what a search has shown of the texts of one list and one fate.
type findings struct {
	rows [sure + 1]rowSet
	// isSecret tells that no owner may read the texts.
	isSecret bool
	// returned counts the sketches that some row agrees with from end to end.
	returned int
	// marks counts those that are being sought.
	marks int
	// exact has the rows that need no search.
	exact rowSet
	// originals has the sketched row for each that was found. It is nil, but in a search of one input for its own texts.
	originals map[uint32]uint32
}

func (f *findings) note(row uint32, e evidence, original uint32) {
	if e == none {
		return
	}
	if _, has := f.originals[row]; f.originals != nil && (!has || e >= edited) {
		f.originals[row] = original
	}
	f.rows[e].add(row)
}

// An export is what is known of an input and a list before the findings are weighed.
type export struct {
	rows, listed int
	// same counts the listed documents that the input has just as they were, and isRelated tells that one is no placeholder.
	same      int
	isRelated bool
	// isExact reports whether a row has the letters of a listed text.
	isExact func(row uint32) bool
}

// having returns the rows with some evidence, but for the exact ones.
func (x export) having(all []findings, kinds ...evidence) (rows rowSet, count int) {
	for _, f := range all {
		for _, e := range kinds {
			for row := range f.rows[e].all {
				if !x.isExact(row) && !rows.has(row) {
					rows.add(row)
					count++
				}
			}
		}
	}
	return rows, count
}

// weigh shows each row that is a listed text, perhaps more than once, with the number of its findings.
func (x export) weigh(all []findings, visit func(row uint32, of int)) {
	_, edits := x.having(all, sure, edited)
	changed, changes := x.having(all, sure, edited, half)
	named, namesakes := x.having(all, namesake)
	changedNamesakes := 0
	for row := range named.all {
		changedNamesakes += oneIf(changed.has(row))
	}
	returned, needed := 0, sure
	for _, f := range all {
		returned += f.returned
	}
	// Rows that share a header with a few texts can outnumber a small list, so in a larger input it is the texts that must have returned.
	if changes >= leastChanged && (changedShare*changes >= x.rows || 2*returned >= x.listed) {
		needed = alike
	} else if editedShare*edits >= min(x.rows, x.listed) {
		needed = edited
	}
	// An ID means the same document in a matter that has come back.
	neededUnderID := needed
	if changedNamesakes >= leastChanged && 2*changedNamesakes > namesakes+x.same {
		neededUnderID = namesake
	} else if x.isRelated || 2*changedNamesakes > namesakes {
		neededUnderID = alike
	}
	for i, f := range all {
		for e := namesake; e <= sure; e++ {
			for row := range f.rows[e].all {
				if e >= needed || e >= edited && f.isSecret || e >= neededUnderID && f.rows[namesake].has(row) {
					visit(row, i)
				}
			}
		}
	}
}
