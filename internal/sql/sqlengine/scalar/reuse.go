package scalar

// reuseState lets a compiled statement run again with other inputs: parameters, variables and the clock.
//
// Invariant: compilation sees an input only inside a guard, which repeats that step for the next
// execution and fails if the outcome would change the plan. State that an execution leaves behind
// has a reset. Otherwise one execution's values would show in another's result.
type reuseState struct {
	// IsReusable makes compilation record guards and resets. Whatever cannot run again clears it.
	IsReusable bool
	guards     []func() bool
	resets     []func()
	// releaseCount counts the calls of ReleaseMemory.
	releaseCount int
}

// AddGuard makes Rebind call isValid, after the guards that were added before.
func (e *Environment) AddGuard(isValid func() bool) {
	if e.IsReusable {
		e.guards = append(e.guards, isValid)
	}
}

// AddReset makes Unbind call reset. e may be nil.
func (e *Environment) AddReset(reset func()) {
	if e != nil && e.IsReusable {
		e.resets = append(e.resets, reset)
	}
}

// RunOnBind calls step now and in each Rebind. Its error fails the compilation.
func (e *Environment) RunOnBind(step func() error) {
	if err := step(); err != nil {
		e.Fail(err)
	}
	e.AddGuard(func() bool { return step() == nil })
}

// Unbind drops the state of an execution, and reports whether the statement can be used for another.
func (e *Environment) Unbind() (isReusable bool) {
	e.ReleaseMemory()
	if !e.IsReusable || e.err != nil {
		return false
	}
	for _, reset := range e.resets {
		reset()
	}
	*e = Environment{reuseState: e.reuseState, Location: e.Location, Collation: e.Collation, IsWrite: e.IsWrite}
	return true
}

// Rebind follows Unbind and adopts the inputs of next, which has compiled nothing. If it reports
// false, e is unusable, and the caller must discard the warnings that it has added.
func (e *Environment) Rebind(next *Environment) bool {
	if e.Collation != next.Collation || e.Location.String() != next.Location.String() {
		return false
	}
	previous := *e
	*e = *next
	e.reuseState, e.Location, e.IsWrite = previous.reuseState, previous.Location, previous.IsWrite
	for _, isValid := range e.guards {
		if !isValid() {
			e.ReleaseMemory()
			return false
		}
	}
	return true
}

// newInput returns a constant that each execution reads again. The plan depends on its type.
func (c Compiler) newInput(read func() (Value, error)) *Expression {
	c.nonLiteralCount++
	value, err := read()
	if err != nil {
		return c.Fail(err)
	} else if !c.IsReusable {
		return NewConstant(value)
	}
	inputType := getValueType(value)
	c.AddGuard(func() bool {
		value, err = read()
		return err == nil && getValueType(value) == inputType
	})
	c.AddReset(func() { value = Value{} })
	return &Expression{Type: inputType, environment: c.Environment, Evaluate: func() (Value, error) { return value, nil }}
}

// inspectConstant returns a property of operand that the plan depends on. The value
// that getProperty receives is NULL unless operand isKnown.
func inspectConstant[Property comparable](c Compiler, operand *Expression, getProperty func(Value) Property) Property {
	if c.err != nil || !operand.isKnown() {
		return getProperty(Value{})
	}
	value, err := operand.Evaluate()
	if err != nil {
		c.Fail(err)
	}
	property := getProperty(value)
	c.AddGuard(func() bool {
		value, err := operand.Evaluate()
		return err == nil && getProperty(value) == property
	})
	return property
}

// getConstantValue is inspectConstant for a plan that depends on the whole value.
func (c Compiler) getConstantValue(operand *Expression) Value {
	return inspectConstant(c, operand, CloneValue)
}

// checkConstant fails the statement if operand isKnown and invalid, even if no row reaches it.
func (c Compiler) checkConstant(operand *Expression) {
	inspectConstant(c, operand, func(Value) bool { return true })
}
