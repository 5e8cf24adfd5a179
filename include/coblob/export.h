#pragma once

/* Marks the symbols that libcoblob exports. A call without a PLT stub touches one less cache line. */
#if __has_attribute(noplt)
#define COBLOB_API __attribute__((visibility("default"), noplt))
#else
#define COBLOB_API __attribute__((visibility("default")))
#endif
