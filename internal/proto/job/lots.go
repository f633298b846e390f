package job

// LeastShortList is the fewest entrants of a lot that may leave out holders of tickets, however large the limit is.
const LeastShortList = 100
