// Package layers holds no code, only the tests that keep the others in their
// places: imports run down the layers, and decisions are pure.
package layers
