package shed

// Looks returns how many nodes and pieces of jobs the plan has looked at.
func (p *Plan) Looks() int { return p.scopes.looks }
