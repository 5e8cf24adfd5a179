# The two builds of scripts/build-optimized. They affect the daemon's side of the mirror and the targets that follow,
# and so not the client library.
set(COBLOB_PROFILE "" CACHE STRING "Profile-guided optimization with GCC: generate, use, or empty for none")
if(COBLOB_PROFILE STREQUAL "")
  return()
elseif(COBLOB_PROFILE STREQUAL "generate")
  set(profile_options -fprofile-generate)
elseif(COBLOB_PROFILE STREQUAL "use")
  # The threads share the counters. Code that the training does not run, such as a failover, is optimized as usual.
  set(profile_options -fprofile-use -fprofile-correction -fprofile-partial-training -Wno-missing-profile -flto=auto)
else()
  message(FATAL_ERROR "COBLOB_PROFILE is '${COBLOB_PROFILE}'; expected generate, use or an empty string")
endif()
add_compile_options(${profile_options})
add_link_options(${profile_options})
target_compile_options(coblob_mirror_writer PRIVATE ${profile_options})
