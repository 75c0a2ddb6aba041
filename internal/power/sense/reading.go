package sense

// Reading returns a card's latest believable reading.
func (n *Node) Reading(slot int) float64 { return n.cards[slot].watts }
