# This test is one chain of calls, so its duration follows the host's wake-up latency. Each call has its own timeout.
set_tests_properties(Mount.AgreesWithTheKernel PROPERTIES TIMEOUT 1800)
