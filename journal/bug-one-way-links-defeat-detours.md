# Two servers never found a detour when links failed in one direction

**Found by** seeds 53286 and 62711 of the simulator, in a run of 100,000.

**How it showed.** Six of the ten links of five servers stayed blocked, most in one direction. One pair of servers never exchanged a frame again, although a working path connected them.

**Causes.** A server tries the reverse of the path on which its peer's probe arrived. That path may work in one direction only, but adopting it ended the search and reset the count of attempts, so
no search grew long enough. And a relay that heard the destination did not extend a search, although its own frames to the destination were lost.

**Fix.** The search continues until a detour is answered, and an answered detour replaces one that is not. From the fourth attempt on, a relay extends the search even if it hears the destination.

**Test.** `DetourTest.AllFlowsRecoverWhenLinksBesideATreeFailInOneDirection`. Before the fix 10 of 3,000 topologies failed, and after it none. With only one-way failures, 300 topologies had all passed. It was not shown on real servers,
where TCP makes most one-way failures mutual.

**Cost.** A few more probes during a search.
