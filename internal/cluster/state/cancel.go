package state

// CancelPage is the most jobs that one command cancels. Their caller sends the rest in further commands.
const CancelPage = 1000
