# Mattermost refused every event

**Fixed.** A fault with an ordinary receiver.

**Found by** a model tester, on real processes.

**How it showed.** A receiver with Mattermost's rules replied 500 to every post.

**Cause.** Mattermost has its own field `type`, and takes another value only beside attachments.

**Fix.** Each post has one attachment.

**Test.** `StandingQuestionTest.aPostHasTheAttachmentThatMattermostNeeds`.
