package translate

// CrowdedOut is in the answer to a node whose floor does not fit beside failed accelerators.
// Its agent must not try again by itself, since every try sends the site to its floors.
const CrowdedOut = "since failed accelerators hold"
