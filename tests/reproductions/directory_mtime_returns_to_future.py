"""After a wrong wall clock is corrected, a directory's mtime stays in the future, and returns there after a touch.

1. Start a server whose wall clock is one year ahead (LD_PRELOAD). Create /directory/first.
2. Restart it with the right clock. Set the directory's mtime to the current time, and create /directory/second.

Expected: the directory's mtime is the time of the second create. With --control, the clock is never ahead.
"""
import os
import subprocess
import sys
import time

from harness import check_condition, run_reproduction

CLOCK_SOURCE = """
#include <dlfcn.h>
#include <time.h>
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  static auto* read_clock = reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = read_clock(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += 365 * 86400;
  return result;
}
"""


def create_after_clock_correction(deployment):
    library_path = deployment.root / "future_clock.so"
    subprocess.run(["clang++-19", "-shared", "-fPIC", "-xc++", "-", "-o", library_path], input=CLOCK_SOURCE, text=True,
                   check=True)
    deployment.initialize_cluster(1)
    os.environ["LD_PRELOAD"] = "" if "--control" in sys.argv else str(library_path)
    deployment.start_servers()
    del os.environ["LD_PRELOAD"]
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        client.mkdir("/directory")
        client.create("/directory/first")
    deployment.stop_servers()
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        def get_offset_days():
            return round((client.stat("/directory").st_mtime_ns - time.time_ns()) / 86400e9)

        client.utime("/directory")
        print(f"after the touch, the mtime is {get_offset_days()} days ahead")
        client.create("/directory/second")
        check_condition(get_offset_days() == 0, f"after the next create, the mtime is {get_offset_days()} days ahead")


run_reproduction(create_after_clock_correction)
