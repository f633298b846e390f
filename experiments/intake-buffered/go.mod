module capline/experiments/intake-buffered

go 1.26.8
