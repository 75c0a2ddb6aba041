package reserve

import (
	"fmt"
	"maps"
	"slices"

	"splay/internal/base/site"
)

// Members counts the members of a gang by how many accelerators each has.
type Members map[int]int

// Packing them is a search, which gives up after so many steps for each cell.
const stepsPerCell = 4096

// Total returns their accelerators.
func (m Members) Total() (total int) {
	for size, count := range m {
		total += size * count
	}
	return total
}

// falling returns their sizes, the largest first.
func (m Members) falling() []int {
	return slices.SortedFunc(maps.Keys(m), func(a, b int) int { return b - a })
}

func (m Members) without(some Members) Members {
	rest := maps.Clone(m)
	for size, count := range some {
		rest[size] -= count
	}
	return rest
}

// A packing is the steps that a search has left.
type packing int

// pick returns some of the members that have just so many accelerators and are accepted, or nil. It prefers the largest.
func (steps *packing) pick(from Members, total int, accept func(Members) bool) Members {
	some := Members{}
	var fill func(sizes []int, lacks, beyond int) bool
	fill = func(sizes []int, lacks, beyond int) bool {
		if len(sizes) == 0 {
			return lacks == 0 && accept(some)
		}
		size := sizes[0]
		beyond -= size * from[size]
		for count := min(from[size], lacks/size); count >= 0 && count*size+beyond >= lacks && *steps > 0; count-- {
			*steps--
			some[size] = count
			if fill(sizes[1:], lacks-count*size, beyond) {
				return true
			}
		}
		return false
	}
	if !fill(from.falling(), total, from.Total()) {
		return nil
	}
	return some
}

// fitting returns as many of the members as find room on nodes with so many free accelerators, and within a total. The largest go first.
func (m Members) fitting(nodes []int, total int) Members {
	var byFree [site.MaxAccelerators + 1]int
	for _, free := range nodes {
		byFree[max(free, 0)]++
	}
	some := Members{}
	for _, size := range m.falling() {
		for free := len(byFree) - 1; free >= size; free-- { // Kubernetes too takes the emptiest node
			count := min(byFree[free], m[size]-some[size], total/size)
			byFree[free] -= count
			byFree[free-size] += count
			some[size] += count
			total -= count * size
		}
	}
	return some
}

// fullest is [Members.fitting], but leaves out larger members if smaller ones come nearer to the total.
func (m Members) fullest(nodes []int, total int) Members {
	plain, steps := m.fitting(nodes, total), packing(stepsPerCell)
	for total = min(total, m.Total()); total > plain.Total(); total-- {
		if some := steps.pick(m, total, func(some Members) bool { return some.fitting(nodes, total).Total() == total }); some != nil {
			return some
		}
	}
	return plain
}

// Pack returns which of the members go into each of some cells that have room for so many accelerators, or nil if it finds no way.
func (m Members) Pack(rooms []int) []Members {
	parts, steps, vain := make([]Members, len(rooms)), packing(stepsPerCell*len(rooms)), map[string]bool{}
	var pack func(cell int, rest Members, spare int) bool
	pack = func(cell int, rest Members, spare int) bool {
		key := fmt.Sprint(cell, rest)
		if cell == len(rooms) || vain[key] {
			return rest.Total() == 0
		}
		vain[key] = true
		for unused := 0; unused <= min(spare, rooms[cell]) && parts[cell] == nil; unused++ {
			parts[cell] = steps.pick(rest, rooms[cell]-unused, func(some Members) bool { return pack(cell+1, rest.without(some), spare-unused) })
		}
		return parts[cell] != nil
	}
	if !pack(0, m, division(rooms).total()-m.Total()) {
		return nil
	}
	return parts
}

// deal searches for a way to give all the members to some cells, and gives them nothing if it finds none.
// nodes returns the free accelerators of a cell's nodes, and most what it may have beside what the others have been given.
func (m Members) deal(cells []*cell, nodes func(*cell) []int, most func(*cell) int, give func(*cell, int)) {
	// Small cells go first, since they have the fewest ways to be filled. A large one would take the members that they need.
	cells = slices.SortedStableFunc(slices.Values(cells), func(a, b *cell) int { return most(a) - most(b) })
	onward := make([]int, len(cells)+1) // the most that the cells from each on could take
	for i, c := range slices.Backward(cells) {
		onward[i] = onward[i+1] + most(c)
	}
	// A search that never turns back takes a step for each size of member in each cell.
	steps := packing(stepsPerCell + len(m)*len(cells))
	// vain has the members that could not be given to the cells from some one on, with what that cell could then take.
	vain := map[string]bool{}
	var deal func(i int, rest Members) bool
	deal = func(i int, rest Members) bool {
		if i == len(cells) || rest.Total() == 0 {
			return rest.Total() == 0
		}
		key := fmt.Sprint(i, rest, most(cells[i]))
		if vain[key] {
			return false
		}
		vain[key] = true
		for total := min(most(cells[i]), rest.Total()); total >= max(rest.Total()-onward[i+1], 0) && steps > 0; total-- {
			give(cells[i], total)
			fits := func(some Members) bool {
				return some.fitting(nodes(cells[i]), total).Total() == total && deal(i+1, rest.without(some))
			}
			if steps.pick(rest, total, fits) != nil {
				return true
			}
		}
		give(cells[i], 0)
		return false
	}
	deal(0, m)
}
