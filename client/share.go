package client

import "strconv"

// A Share is a part of a job, which [Percent] makes. It is no number, because a bare 0.5 could mean half of the
// job or half of one percent, and the wrong one exposes a hundred times as much.
type Share struct{ percent float64 }

// Percent returns the share of so many hundredths: Percent(0.5) is one group in 200.
func Percent(percent float64) Share { return Share{percent} }

// DefaultCap is the command's default. JobOptions has none, and a program that wants this one names it.
var DefaultCap = Percent(0.5)

// Fraction is the share as a part of 1.
func (s Share) Fraction() float64 { return s.percent / 100 }

func (s Share) String() string { return strconv.FormatFloat(s.percent, 'g', 10, 64) + "%" }
