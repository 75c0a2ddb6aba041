package priority

// Leave takes this process out of real time, if it has inherited a rank.
func Leave() { _ = setAll(ordinary) } // which takes no right
