package inference

import (
	"math"
	"slices"
)

// scoreColumns follow a label. Their names begin with prefix.
func scoreColumns(prefix string, labels int, withAll, withPlace bool) []column {
	columns := []column{{name: prefix + "score", kind: "number", bytes: numberBytes, value: func(a answer) any { return a.scores[a.label] }}}
	if withAll {
		columns = append(columns, column{name: prefix + "scores", kind: "numbers", bytes: labels*numberBytes + len("[]"), value: func(a answer) any { return a.scores }})
	}
	if withPlace {
		columns = append(columns, column{name: prefix + "at", kind: "integer", bytes: placeBytes, value: func(a answer) any { return a.at }})
	}
	return columns
}

// highest returns the index of the first of the highest numbers.
func highest(numbers []float32) (best int) {
	for i, x := range numbers {
		if x > numbers[best] {
			best = i
		}
	}
	return best
}

// logTotal returns the logarithm of the sum of the numbers' exponentials.
func logTotal(logits []float32) float64 {
	const negligible = -25 // A whole vocabulary of such terms would hardly change a float32.
	top, sum := float64(logits[highest(logits)]), 0.0
	for _, logit := range logits {
		if below := float64(logit) - top; below > negligible {
			sum += math.Exp(below)
		}
	}
	return top + math.Log(sum)
}

func softmax(logits []float32) {
	total := logTotal(logits)
	for i, logit := range logits {
		logits[i] = float32(math.Exp(float64(logit) - total))
	}
}

func allFinite(numbers []float32) bool {
	return !slices.ContainsFunc(numbers, func(x float32) bool { return math.IsNaN(float64(x)) || math.IsInf(float64(x), 0) })
}
