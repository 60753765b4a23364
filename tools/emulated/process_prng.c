// Rust's standard library takes its random bytes from bcryptprimitives.dll, which every Windows 10
// has and Wine 8 lacks. This stand-in is for tests under Wine, and must never be shipped.

#include <windows.h>

#include <ntsecapi.h>

BOOL WINAPI ProcessPrng(BYTE *bytes, SIZE_T len) { return RtlGenRandom(bytes, len); }
