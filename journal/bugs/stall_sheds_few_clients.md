# A stall made a router shed twelve clients

**Seen.** On a saturated machine, the differential test's 12 closed-loop clients all got 1213, "the store is overloaded". A store should shed only above 512 waiting requests.

**Probable cause.** A router estimates all routers' requests as its own, times the store's request rate divided by its own answer rate. The store's rate can precede a stall while the router's has
already fallen, so the quotient grows without bound. A unit test shows that; the process failure was seen once and not traced.

**Fix.** The divisor is the router's peak rate, which decays over 2 s. The models of a real overload shed as before.
