# A minority whose TCP packets were dropped accepted tips

An independent fault campaign found it. [The account](tcp-drop-minority-loses-tips.md) has the cause, the fix, the test and the cost.
