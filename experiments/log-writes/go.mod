module capline/experiments/log-writes

go 1.26
