# A wrong password locked the camera's account, and its certificate could not be trusted

**Found by** a tester model: `formats/rtsp-refused-login-retries` (12 logins in 12 s) and `formats/rtsps-camera-certificate` (only "Input/output error").

**Causes.** Every failure was retried after 1 s. FFmpeg was given no authorities, and its built-in path does not exist on Debian.

**Fix.** Refused logins are repeated after 10 s, 60 s and then every 20 minutes, so at most four fall within half an hour. FFmpeg gets `ca_file`, or else the system's authorities, and a failed handshake names the certificate as a possible cause.

**Tests.** `test_refused_login_is_repeated_too_rarely_for_a_lockout` and `test_camera_with_its_own_certificate_needs_only_ca_file`.

**Cost.** After a password is restored on the camera, the agent may wait 20 minutes unless it is restarted.
