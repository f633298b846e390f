package codec

import "math"

// AppendSteps appends a counted list by the differences between neighbours. Numbers that rise slowly take a byte each, and any order is kept.
func AppendSteps[T ~uint32](dst []byte, list []T) []byte {
	dst = AppendLen(dst, len(list))
	var last T
	for _, v := range list {
		step := int32(v - last)
		dst, last = AppendUint(dst, uint32(step<<1^step>>31)), v
	}
	return dst
}

// Steps reads what AppendSteps wrote. For an empty list it returns empty, which may be nil.
func Steps[T ~uint32](r *Reader, empty []T) []T {
	n := r.Len(math.MaxInt32)
	if n == 0 {
		return empty
	}
	list := make([]T, n)
	var last T
	for i := range list {
		step := Uint[T](r)
		last += step>>1 ^ -(step & 1)
		list[i] = last
	}
	return list
}

// MoveSteps appends a list as AppendSteps does, and then forgets it unless it is empty.
func MoveSteps[T ~uint32](dst []byte, list *[]T) []byte {
	if dst = AppendSteps(dst, *list); len(*list) > 0 {
		*list = nil
	}
	return dst
}
