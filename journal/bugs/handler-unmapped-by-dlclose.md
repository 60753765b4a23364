# After `dlclose`, an app's own SIGBUS killed it

**How it showed.** The app died of SIGSEGV, and its own handler never ran. An independent test of clients and files found it.

**Cause.** The library's handler stayed installed when its code was unmapped.

**Fix.** On Linux and Android the libraries are linked with `-z nodelete`.

**Test.** `tests/faults/clients/unloading_the_library_kills_the_app.py`.

**Cost.** The library stays loaded until the process ends.
