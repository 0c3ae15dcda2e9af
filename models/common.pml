/* Checks `condition` under the name of a hidden variable, which SPIN prints with the counterexample. */
#define REQUIRE(property, condition) property = (condition); assert(property)

#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* Runs `action` if `condition` holds, and never blocks. */
#define WHEN(condition, action) if :: (condition) -> action :: else -> skip fi
